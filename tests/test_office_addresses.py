"""Office nodes that change their addresses, which the simulated network does not have."""

import contextlib
import tomllib

import pytest

from harness import free_hosts, site_nodes, wait_until, weir
from harness.known import expect, known_bug


class Office:
    """Runs its nodes in the site's folder. A node reads its settings only as it starts."""

    def __init__(self, folder, stack):
        plant, self.site, self.stack = folder / "s01", folder / "office", stack
        weir("init", "plant", "--dir", plant, "--source", "s01", "--hosts", "a", "--outbox", folder)
        self.init = ("init", "office", "--dir", self.site, "--source", plant / "s01.pub")
        self.init += ("--data", folder / "data")
        self.hosts = free_hosts(10).split(",")
        self.running = {}

    def configure(self, *hosts):
        update = ["--update"] if self.site.exists() else []
        weir(*self.init, "--hosts", ",".join(self.hosts[host] for host in hosts), *update)

    def stop(self, *numbers):
        for number in numbers:
            self.running.pop(number).kill()

    def start(self, *numbers):
        for number in numbers:
            node = self.running[number] = site_nodes(self.site, "office")[number - 1]
            self.stack.callback(node.kill)
            node.start()

    def tell(self, *verb, number):
        node, target = self.running[number], self.running[1]
        peer = tomllib.loads((node.folder / "weir.toml").read_text())["peers"][node.name]
        command = ("node", *verb, node.name, "--peer-url", peer["url"], "--http", peer["http"])
        command += (*target.target, "--ca", target.authority)
        wait_until(lambda: weir(*command, check=False).returncode == 0, "a command")

    def record_addresses(self, *numbers):
        """From then on they come from the directory, like those of added nodes."""
        for number in numbers:
            self.tell("replace", f"office{number}", number=number)

    def is_whole(self):
        return all(answers(node) and hears_all(node) for node in self.running.values())

    def wait_until_whole(self):
        wait_until(self.is_whole, "each node to answer, and to hear the others")

    def wait_for_notes_of(self, name):
        notes = [node.data / "addresses" for node in self.running.values()]
        wait_until(lambda: all(name.encode() in path.read_bytes() for path in notes), "the notes")


def answers(node):
    return node.post("/sql", "SELECT count(*) FROM audit").status == 200


def hears_all(node):
    return all(peer["up"] for peer in node.status()["nodes"])


@pytest.fixture
def office(tmp_path):
    with contextlib.ExitStack() as stack:
        office = Office(tmp_path, stack)
        office.configure(0, 1, 2)
        office.start(1, 2, 3)
        office.wait_until_whole()
        yield office


@pytest.fixture
def replaced(office):
    office.record_addresses(1, 2, 3)
    office.wait_until_whole()
    office.wait_for_notes_of("office3")
    return office


@pytest.mark.parametrize("hosts", [(0, 1, 5), (0, 4, 5), (3, 4, 5)])
def test_nodes_that_were_replaced_move_together_by_their_settings(replaced, hosts):
    replaced.stop(1, 2, 3)
    replaced.configure(*hosts)
    replaced.start(1, 2, 3)
    replaced.wait_until_whole()
    replaced.record_addresses(1, 2, 3)
    replaced.wait_until_whole()


def test_added_nodes_move_though_the_settings_of_the_others_never_named_them(office):
    office.configure(0, 1, 2, 3, 4)
    for number in (4, 5):
        office.start(number)
        office.tell("add", number=number)
    office.wait_until_whole()
    office.wait_for_notes_of("office5")
    office.stop(1, 2, 3, 4, 5)
    office.configure(5, 6, 7, 8, 9)
    office.start(1, 2, 3, 4, 5)
    office.wait_until_whole()


def test_a_wrong_address_in_the_settings_does_not_hide_a_node(replaced):
    replaced.stop(1, 2)
    replaced.configure(0, 1, 9)
    replaced.start(1, 2)
    replaced.wait_until_whole()


@known_bug("a node cannot tell peers at unknown addresses from a copy of the office")
def test_a_node_that_keeps_running_finds_two_that_have_moved(replaced):
    replaced.stop(2, 3)
    replaced.configure(0, 4, 5)
    replaced.start(2, 3)
    advice = "put its new address in this node's settings"
    staying = replaced.running[1]
    wait_until(lambda: replaced.is_whole() or advice in str(staying.status()), "an outcome")
    found = replaced.is_whole()

    replaced.stop(1)
    replaced.start(1)
    replaced.wait_until_whole()
    expect(found, "the office answered only once office1 had restarted")
