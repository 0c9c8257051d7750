"""From the package and `weir init` to a first sample, as docs/install.md tells it."""

import contextlib
import shutil
import ssl
import subprocess
import tarfile

import pytest

from harness import (
    BINARY,
    ROOT,
    Cluster,
    Load,
    Substation,
    free_hosts,
    site_nodes,
    wait_until,
    weir,
)


def run(*command):
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


@pytest.fixture(scope="module")
def packages(tmp_path_factory):
    folder = tmp_path_factory.mktemp("dist")
    run(ROOT / "tools/package", BINARY, folder)
    yield folder
    shutil.rmtree(folder)


def init_plant(site, *options, hosts="p1,p2,10.0.0.3", check=True):
    return weir(
        *("init", "plant", "--dir", site, "--source", "s01", "--hosts", hosts),
        *("--outbox", site.parent / "outbox", "--data", site.parent / "data", *options),
        check=check,
    )


def test_the_tarball_carries_the_main_job_under_tls(packages, tmp_path):
    with tarfile.open(next(packages.glob("*.tar.gz"))) as tarball:
        tarball.extractall(packages / "unpacked")
    [binary] = packages.glob("unpacked/*/bin/weir")
    libraries = [line.split() for line in run("ldd", binary).splitlines() if "=>" in line]
    from_outside = {words[0].split(".")[0] for words in libraries if str(packages) not in words[2]}
    assert from_outside <= {"libc", "libm", "libresolv", "libdl", "libpthread", "librt"}

    plant_site, office_site, relay_site = (tmp_path / name for name in ("s01", "office", "relay"))
    init_plant(plant_site, hosts=free_hosts(3))
    weir(
        *("init", "office", "--dir", office_site, "--hosts", free_hosts(3)),
        *("--data", tmp_path / "data", "--source", plant_site / "s01.pub"),
    )
    cluster = Cluster(tmp_path)
    cluster.office = site_nodes(office_site, "office", binary)
    weir(
        *("init", "relay", "--dir", relay_site, "--hosts", free_hosts(1)),
        *("--data", tmp_path / "data", "--set", f"relay.inbox={tmp_path}/outbox"),
        *("--set", "relay.deliver=" + ",".join(node.http for node in cluster.office)),
        *("--set", f"relay.deliver_token_file={office_site}/write.token"),
        *("--set", f"relay.deliver_authority={office_site}/authority.crt"),
    )
    [relay] = site_nodes(relay_site, "relay", binary)
    plant = Substation("s01", site_nodes(plant_site, "plant", binary), relay)
    cluster.substations = [plant]

    with contextlib.ExitStack() as stack:
        stack.callback(cluster.stop)
        for node in cluster.nodes():
            assert "with TLS" in run(binary, "check", "--config", node.folder / "weir.toml")
            node.start()
        plant.faults(drop=0.002)
        stack.enter_context(Load(plant, rate=2000, duration="3s")).check(cluster)

        assert cluster.office[0].get("/status", token=plant.nodes[0].token).status == 401
        reader = (plant_site / "read.token").read_text().strip()
        assert plant.nodes[0].post("/write", "a b=1", token=reader).status == 403
        relay.authority = office_site / "authority.crt"
        with pytest.raises(ConnectionError, match=ssl.SSLCertVerificationError.__name__):
            relay.status()


def test_a_dead_plant_node_is_replaced_on_another_host_under_tls(tmp_path):
    site, hosts = tmp_path / "site", free_hosts(4).split(",")
    (tmp_path / "outbox").mkdir()
    init_plant(site, hosts=",".join(hosts[:3]))
    first, second, dead = site_nodes(site, "plant")
    plant = Substation("s01", [first, second, dead], None)
    with contextlib.ExitStack() as stack:
        for node in plant.nodes:
            stack.callback(node.kill)
            node.start()
        plant.write("m v=1 1")
        dead.wipe()

        # Another address, so that the old certificate would not do.
        port = int(hosts[3].partition(":")[2])
        init_plant(site, "--update", hosts=",".join([*hosts[:2], f"127.0.0.2:{port}"]))
        replace = ("replace", dead.name, f"https://127.0.0.2:{port + 1}")
        wait_until(lambda: weir(*replace, *first.target, "--ca", first.authority))
        heir = plant.nodes[2] = site_nodes(site, "plant")[2]
        stack.callback(heir.kill)
        heir.start()
        wait_until(lambda: heir.status()["role"] == "follower")

        second.kill()
        plant.write("m v=2 2")
        values = wait_until(lambda: heir.sql("SELECT value FROM samples ORDER BY time_ns"))
        assert values["rows"] == [[1], [2]]


def test_the_deb_has_the_program_its_services_and_its_licences(packages):
    [deb] = packages.glob("*.deb")
    run("dpkg-deb", "--extract", deb, packages / "root")
    tree = packages / "root/opt/weir"
    assert run(tree / "bin/weir", "--version") == weir("--version").stdout
    assert "User=weir" in (packages / "root/lib/systemd/system/weir-plant.service").read_text()
    listed = [line.split("\t")[0] for line in (tree / "DEPENDENCIES").read_text().splitlines()]
    assert {"duckdb", "libssl3", "libisal2"} <= set(listed)
    assert all((tree / "licenses" / name).stat().st_size > 0 for name in listed)


def test_secrets_are_private_and_survive_an_update(tmp_path):
    site = tmp_path / "site"
    printed = init_plant(site).stdout
    files = {path: path.read_bytes() for path in site.rglob("*") if path.is_file()}
    assert all(path.stat().st_mode & 0o077 == 0 for path in [site, *files])
    token = (site / "admin.token").read_text().strip()
    assert token not in printed and token not in (site / "plant1/tokens").read_text()
    assert not (site / "plant1/authority.key").exists()

    assert "--update" in init_plant(site, check=False).stderr
    init_plant(site, "--update")
    assert {path.name for path in files if path.read_bytes() != files[path]} == {"node.crt"}


def test_an_update_drops_no_setting_and_moves_no_data(tmp_path):
    site, budget = tmp_path / "site", ("--set", "budget.outage=24h")
    init_plant(site, *budget)
    config = (site / "plant1/weir.toml").read_text()
    assert "budget.outage = 24h would be lost" in init_plant(site, "--update", check=False).stderr
    moved = init_plant(site, "--update", *budget, "--set", "node.data=/other", check=False)
    assert "node.data" in moved.stderr
    assert (site / "plant1/weir.toml").read_text() == config
    init_plant(site, "--update", "--set", "budget.outage=12h")
    assert '"12h"' in (site / "plant1/weir.toml").read_text()


def test_usual_mistakes_are_named(tmp_path):
    def said(*arguments):
        result = weir(*arguments, check=False)
        assert result.returncode != 0
        return result.stderr

    site = tmp_path / "site"
    init_plant(site)
    assert "Subcommands" in said() and "new-lineage" in said("source")
    assert "stauts" in said("stauts")
    assert "https://" in said("status", "--url", free_hosts(1), "--token", "secret")
    assert "weir plant" in said("office", "--config", site / "plant1/weir.toml")
    enrol = ("source", "enrol", "s02", site / "s01.pub", "--url", "http://" + free_hosts(1))
    assert "is the key of s01" in said(*enrol)
    init = ("init", "plant", "--dir", tmp_path / "other", "--source", "s01", "--hosts", "a")
    assert "full path" in said(*init, "--outbox", "out")


@pytest.mark.parametrize(
    "hosts, options, cause",
    [
        ("a,b", [], "three nodes"),
        ("a,a,b", [], "two nodes would listen on a:8086"),
        ("a,b,c d", [], "'c d' is not HOST"),
        ("a,b,c", ["--set", "budget.los=1"], "no such setting"),
    ],
)
def test_a_mistake_in_init_writes_nothing(tmp_path, hosts, options, cause):
    result = init_plant(tmp_path / "site", *options, hosts=hosts, check=False)
    assert result.returncode == 1 and cause in result.stderr
    assert not (tmp_path / "site").exists()


@pytest.mark.parametrize(
    "old, new, key, cause",
    [
        ("source =", "sorce =", "plant.sorce", "no such setting"),
        ("[plant]", "[budget]\nloss = 'much'\n[plant]", "budget.loss", "not a number"),
        ("[plant]", "[budget]\nloss = 1.5\n[plant]", "budget.loss", ""),
        ("[plant]", "[office]\nlanding = 'in'\n[plant]", "office.landing", "also sets up a plant"),
        ('"link.key"', '"gone.key"', "link.key_file", "gone.key"),
        ("0.0.0.0:8087", "0.0.0.0:8086", "node.peer_listen", "also that of node.listen"),
        ("https://p1:8087", "https://p9:8087", "tls.certificate", "hostname mismatch"),
        ('"cluster.secret"', '"open.secret"', "cluster.secret_file", "every user"),
    ],
)
def test_check_names_a_mistake_by_key_and_line(tmp_path, old, new, key, cause):
    init_plant(tmp_path / "site")
    config = tmp_path / "site/plant1/weir.toml"
    assert "sound plant node" in weir("check", "--config", config).stdout
    shutil.copy(config.with_name("cluster.secret"), config.with_name("open.secret"))
    config.with_name("open.secret").chmod(0o644)
    config.write_text(config.read_text().replace(old, new))

    result = weir("check", "--config", config, check=False)
    starts = [line.partition(" =")[0] for line in config.read_text().splitlines()]
    line = starts.index(key.rpartition(".")[2]) + 1
    assert result.returncode == 1
    assert f"weir.toml:{line}: {key}: " in result.stderr and cause in result.stderr
