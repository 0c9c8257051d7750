"""A plant, a gateway and two offices under TLS, as docs/operate/gateway.md tells it."""

import contextlib

import pytest

from harness import ROOT, wait_until, weir
from harness.program import preloadable
from harness.site import free_hosts, site_nodes

VALUES = "SELECT value FROM samples WHERE key = 'm' ORDER BY time"


def init(role, site, hosts, *options, check=True):
    where = ["--dir", site, "--hosts", hosts, "--data", site.with_suffix(".data")]
    return weir("init", role, *where, *options, check=check)


def target(node):
    return [*node.target, "--ca", node.authority]


def options_for(name, office, folder):
    token = folder / f"{name}.token"
    made = wait_until(lambda: weir("token", "add", name, "--role", "gateway", *target(office)))
    token.write_text(made.stdout)
    options = ["--office", f"{name}={office.http.removeprefix('https://')}"]
    options += ["--office-token", f"{name}={token}", "--office-ca", f"{name}={office.authority}"]
    return options


def test_a_seeded_second_office_carries_on_and_the_first_needs_no_resend(tmp_path):
    diode = tmp_path / "diode"
    diode.mkdir()
    budget = ["--set", "budget.outage=5s", "--set", "budget.catch_up=2s"]
    budget += ["--set", "budget.outages=1"]  # or the plant's repeats would go on
    init("plant", tmp_path / "s01", free_hosts(1), "--source", "s01", "--outbox", diode, *budget)
    for name in ("main", "standby"):
        init("office", tmp_path / name, free_hosts(1), "--source", tmp_path / "s01/s01.pub")
    [plant] = site_nodes(tmp_path / "s01", "plant")
    [main], [standby] = (site_nodes(tmp_path / name, "office") for name in ("main", "standby"))

    def save_and_outlast_the_repeats(value):
        wait_until(lambda: plant.post("/write", f"m value={value} {value}").ok())
        written = plant.status()["applied"]
        wait_until(
            lambda: plant.post("/write", "filler value=1").ok()
            and plant.status()["link"]["sending_after"] > written
        )

    def comes_to_show(office, *values):
        wait_until(lambda: office.sql(VALUES)["rows"] == [[v] for v in values], f"{values}")

    with contextlib.ExitStack() as stack:
        for node in (plant, main, standby):
            stack.callback(node.kill)
        main.start()
        options = [free_hosts(1), "--set", f"gateway.landing={diode}"]
        options += options_for("main", main, tmp_path)
        init("gateway", tmp_path / "g1", *options)
        [gateway] = site_nodes(tmp_path / "g1", "gateway")
        stack.callback(gateway.kill)
        assert "sound gateway node" in weir("check", *gateway.command[2:]).stdout
        gateway.start()
        plant.start()
        save_and_outlast_the_repeats(1)
        comes_to_show(main, 1)
        assert "main reached" in weir("status", *target(gateway)).stdout
        as_gateway = ["--url", main.http, "--ca", main.authority]
        as_gateway += ["--token", (tmp_path / "main.token").read_text().strip()]
        assert "role" in weir("query", VALUES, *as_gateway, check=False).stderr

        weir("backup", tmp_path / "backup", *target(main))
        gateway.wipe()  # so that only the backup has the first value
        gateway.start()
        wait_until(lambda: gateway.status()["sources"], "the plant's key")
        main.kill()
        save_and_outlast_the_repeats(2)

        keep = ["--confirm", "--keep", "admin,s01"]
        weir("restore", tmp_path / "backup", *keep, *standby.command[2:])
        standby.start()
        options += options_for("standby", standby, tmp_path)
        init("gateway", tmp_path / "g1", *options, "--update")
        gateway.restart()
        comes_to_show(standby, 1, 2)
        main.start()
        comes_to_show(main, 1, 2)


@pytest.mark.parametrize("fault", ["slow", "hung-reads"])
def test_the_office_names_a_gateway_whose_disk_is_bad(tmp_path, fault):
    diode = tmp_path / "diode"
    diode.mkdir()
    init("plant", tmp_path / "s01", free_hosts(1), "--source", "s01", "--outbox", diode)
    init("office", tmp_path / "main", free_hosts(1), "--source", tmp_path / "s01/s01.pub")
    [plant], [main] = site_nodes(tmp_path / "s01", "plant"), site_nodes(tmp_path / "main", "office")

    def is_named(node):
        alarms = main.status()["chains"][0]["alarms"]
        return any(a["code"] == "disk_slow" and node.name in a["message"] for a in alarms)

    with contextlib.ExitStack() as stack:
        for node in (plant, main):
            stack.callback(node.kill)
            node.start()
        options = ["--set", f"gateway.landing={diode}", *options_for("main", main, tmp_path)]
        init("gateway", tmp_path / "g1", free_hosts(1), *options)
        [gateway] = site_nodes(tmp_path / "g1", "gateway")
        stack.callback(gateway.kill)
        library = preloadable(ROOT / "tests/harness/bad_disk.c", tmp_path)
        gateway.start(env={"LD_PRELOAD": str(library), "BAD_DISK": str(tmp_path)})
        wait_until(lambda: plant.post("/write", "m value=1 1").ok())
        wait_until(lambda: main.sql(VALUES)["rows"] == [[1]], "the sample")
        (tmp_path / fault).touch()
        wait_until(lambda: is_named(gateway), "the alarm")


@pytest.mark.parametrize(
    "options, cause",
    [
        ("--office o1,o2,o3", "a name for the office"),
        ("--office main=o1", "--office-token main=FILE is missing"),
        ("--office main=o1 --office-token main=FILE", "--office-ca main=FILE is missing"),
        ("--office main=o1 --office main=o2", "names main twice"),
        ("--office main=o/1", "is not HOST"),
        ("--office a=http://o1:1 --office-token a=FILE --office-ca b=FILE", "is called b"),
    ],
)
def test_a_mistake_about_an_office_is_named_and_writes_nothing(tmp_path, options, cause):
    words = options.replace("=FILE", f"={__file__}").split()
    assert cause in init("gateway", tmp_path / "g1", "g1", *words, check=False).stderr
    assert not (tmp_path / "g1").exists()
