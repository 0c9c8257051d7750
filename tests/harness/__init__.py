"""Runs real Weir processes for tests and benchmarks, with the standard library only.

with Cluster(folder, substations=2, settings={"budget.outage": "20s"}) as cluster:
    plant = cluster.substations[0]
    plant.write("volts,bay=1 value=230.1 1000")
    cluster.wait_for_rows("SELECT value FROM samples", [[230.1]])
    plant.faults(mode="blackhole")
    plant.leader().kill()
"""

from harness.cluster import Cluster, Substation
from harness.load import Load
from harness.node import Connection, Node, Response
from harness.probe import Probe
from harness.program import BINARY, ROOT, SHARED_DATA, wait_until, weir
from harness.site import free_hosts, site_nodes
from harness.volume import small_volume

__all__ = [
    "BINARY",
    "ROOT",
    "SHARED_DATA",
    "Cluster",
    "Connection",
    "Load",
    "Node",
    "Probe",
    "Response",
    "Substation",
    "free_hosts",
    "site_nodes",
    "small_volume",
    "wait_until",
    "weir",
]
