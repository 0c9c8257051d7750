"""From the package and `weir init` to a first sample, as docs/install.md tells it."""

import contextlib
import os
import shutil
import ssl
import subprocess
import tarfile
import tempfile
from pathlib import Path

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
from harness.links import broken_links


def run(*command):
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


@pytest.fixture(scope="module")
def packages(tmp_path_factory):
    folder = tmp_path_factory.mktemp("dist")
    run(ROOT / "tools/package", BINARY, folder)
    yield folder
    shutil.rmtree(folder)


def init_plant(site, *options, hosts="p1,p2,10.0.0.3", source="s01", check=True):
    return weir(
        *("init", "plant", "--dir", site, "--source", source, "--hosts", hosts),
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
        asked = ("status", "--url", plant.nodes[0].http, "--ca", plant_site / "authority.crt")
        assert "WEIR_TOKEN" in weir(*asked, "--token", relay.token, check=False).stderr
        assert "--ca" in weir(*asked[:-1], tmp_path / "mistyped.crt", check=False).stderr
        shown = weir(*asked, "--token", plant.nodes[0].token, check=False).stdout
        assert ["link.outage_s", "28800"] in map(str.split, shown.splitlines())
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


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_what_root_types_is_done_as_the_nodes_user(packages):
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        folder.chmod(0o755)
        run("tar", "-xzf", next(packages.glob("*.tar.gz")), "-C", folder, "--strip-components=1")
        site, volume, landing = folder / "site", folder / "volume", folder / "landing"
        init_plant(folder / "s01")
        weir(
            *("init", "office", "--dir", site, "--hosts", free_hosts(1), "--data", volume),
            *("--source", folder / "s01/s01.pub", "--set", f"office.landing={landing}"),
        )
        run("install", "-d", "-o", "nobody", volume)
        run("chown", "-R", "nobody", site)
        config = ("--config", site / "office1/weir.toml")
        assert "office.landing" in weir("check", *config, check=False).stderr
        run("install", "-d", "-o", "nobody", landing)
        weir("check", *config)

        [node] = site_nodes(site, "office", folder / "bin/weir")
        stack.callback(node.kill)
        node.start()
        authority = shutil.copy(node.authority, packages)  # where only root can read it
        backup = ("backup", volume / "backup", *node.target, "--ca", authority)
        wait_until(lambda: weir(*backup))
        assert node.sql("SELECT 1")["rows"] == [[1]]
        assert {path.owner() for path in volume.rglob("*")} == {"nobody"}
        node.kill()
        shutil.rmtree(node.data)
        weir("restore", volume / "backup", "--confirm", *config)
        assert {path.owner() for path in node.data.rglob("*")} == {"nobody"}


def test_the_manual_leads_nowhere_outside_either_package(packages, tmp_path):
    run("tar", "-xf", next(packages.glob("*.tar.gz")), "-C", tmp_path)
    run("dpkg-deb", "--extract", next(packages.glob("*.deb")), tmp_path)
    [unpacked] = tmp_path.glob("weir-*")
    assert broken_links(unpacked) == []
    assert broken_links(tmp_path / "opt/weir") == []


def test_the_deb_has_the_program_its_services_and_its_licences(packages):
    [deb] = packages.glob("*.deb")
    run("dpkg-deb", "--extract", deb, packages / "root")
    tree = packages / "root/opt/weir"
    assert run(tree / "bin/weir", "--version") == weir("--version").stdout
    unit = (packages / "root/lib/systemd/system/weir-plant.service").read_text()
    assert "User=weir" in unit
    # Its umask lets the group write, and the diode's account may be in that group.
    assert "StateDirectoryMode=0700" in unit
    assert "-m 0700 /etc/weir /var/lib/weir" in run("dpkg-deb", "--info", deb, "postinst")
    # These would hide an outbox in /home, and erase a data folder in /tmp at each restart.
    assert "ProtectHome" not in unit and "PrivateTmp" not in unit
    listed = [line.split("\t")[0] for line in (tree / "DEPENDENCIES").read_text().splitlines()]
    assert {"duckdb", "libssl3", "libisal2", "libprotozero-dev"} <= set(listed)
    assert all((tree / "licenses" / name).stat().st_size > 0 for name in listed)


def test_a_command_whose_reader_has_gone_fails_without_a_crash():
    read, write = os.pipe()
    os.close(read)
    command = [BINARY, "settings"]  # prints more than stdout's buffer holds
    result = subprocess.run(command, stdout=write, stderr=subprocess.PIPE, text=True)
    os.close(write)
    assert (result.returncode, result.stderr) == (1, "weir: cannot write to standard output\n")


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
    swapped = init_plant(site, "--update", *budget, hosts="p2,p1,10.0.0.3", check=False)
    assert "p1 is plant1, and would become plant2" in swapped.stderr
    renamed = init_plant(site, "--update", *budget, source="s02", check=False)
    assert "plant.source = s01" in renamed.stderr and not (site / "s02.pub").exists()
    assert (site / "plant1/weir.toml").read_text() == config
    init_plant(site, "--update", "--set", "budget.outage=12h")
    assert '"12h"' in (site / "plant1/weir.toml").read_text()


def test_a_key_is_rotated_through_the_site_folder(tmp_path):
    site = tmp_path / "site"
    init_plant(site)
    public = weir("key", "new", site / "next.key").stdout
    second = ("--copy", site / "next.key", "--set", "link.next_key_file=next.key")
    init_plant(site, "--update", *second)
    weir("check", "--config", site / "plant1/weir.toml")
    assert "next_key_file" in init_plant(site, "--update", check=False).stderr

    (site / "next.key").rename(site / "link.key")
    init_plant(site, "--update", "--set", "link.next_key_file=")
    weir("check", "--config", site / "plant1/weir.toml")
    assert weir("key", "show", site / "plant1/link.key").stdout == public
    assert (site / "s01.pub").read_text() == "s01=" + public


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
    assert "No such file" in said("check", "--config", site / "weir.toml")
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
        ("[auth]", "[auth]\nrevoked_file = ''", "auth.revoked_file", "must name a file"),
        ("[auth]", "[auth]\nrevoked_file = '../../data/plant1/r'", "auth.revoked_file", "outside"),
        ("[auth]", "[auth]\nrevoked_file = 'tokens/r'", "auth.revoked_file", "cannot read"),
        ("[auth]", "[auth]\nrevoked_file = '../plant2'", "auth.revoked_file", "is a folder"),
        ("\ndata = ", "\ndata = '' # ", "node.data", ""),
        ("[link]", "[link]\nknown_hosts = 'absent'", "link.known_hosts", "cannot be read"),
        ("[plant]", "[plant]\nretention = '18m'", "plant.retention", "not months"),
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


def test_an_office_of_one_grows_and_its_first_node_never_answers_from_an_old_disk(tmp_path):
    small, site, hosts = tmp_path / "small", tmp_path / "office", free_hosts(3).split(",")
    init_plant(tmp_path / "s01")
    key = (tmp_path / "s01/s01.pub").read_text().strip().partition("=")[2]
    init = ("init", "office", "--data", tmp_path / "data", "--source", tmp_path / "s01/s01.pub")
    weir(*init, "--dir", small, "--hosts", hosts[0])
    for count, cause in [(2, "three and more"), (3, "another --dir")]:
        update = ("--update", "--dir", small, "--hosts", ",".join(hosts[:count]))
        assert cause in weir(*init, *update, check=False).stderr
    weir(*init, "--dir", site, "--hosts", ",".join(hosts))
    [lone], (first, *added) = site_nodes(small, "office"), site_nodes(site, "office")
    query = "SELECT source FROM chains ORDER BY 1"

    def enrol(node, source):
        command = ("source", "enrol", source, f"{source}={key}", "--ca", node.authority)
        wait_until(lambda: weir(*command, *node.target))

    with contextlib.ExitStack() as stack:
        for node in (lone, first, *added):
            stack.callback(node.kill)
        lone.start()
        enrol(lone, "s02")
        lone.back_up(tmp_path / "old")
        for node in (*added, first):
            node.start()
        wait_until(lambda: len(first.status()["chains"][1]["replicas"]) == 3, "three replicas")
        enrol(first, "s03")

        for node in added:
            node.pause()
        first.restore(tmp_path / "old")
        first.start()
        assert first.post("/sql", query).status == 503
        for node in added:
            node.resume()
        assert wait_until(lambda: first.sql(query))["rows"] == [["s01"], ["s02"], ["s03"]]

        # The whole machine is reverted: its clients no longer take it for their office.
        first.restore(tmp_path / "old")
        lone.start()
        with pytest.raises(OSError, match="CERTIFICATE_VERIFY_FAILED"):
            first.sql(query)


def test_an_update_drops_no_token_in_silence(tmp_path):
    site = tmp_path / "site"
    init_plant(site)
    (site / "write.token").unlink()
    assert "write.token was missing" in init_plant(site, "--update").stdout
    (site / "tokens").unlink()
    assert "has no tokens" in init_plant(site, "--update", check=False).stderr
    assert "write" in (site / "plant1/tokens").read_text()


def test_check_finds_a_certificate_that_ends_soon_on_a_node_without_peers(tmp_path):
    other, site = tmp_path / "other", tmp_path / "site"
    init_plant(other)
    weir(
        *("init", "gateway", "--dir", site, "--data", tmp_path / "data", "--hosts", "g1"),
        *("--office", "main=o1", "--office-token", f"main={other}/read.token"),
        *("--office-ca", f"main={other}/authority.crt", "--set", "gateway.landing=in"),
    )
    node = site / "gateway1"
    weir("check", "--config", node / "weir.toml")
    sign = "openssl req -x509 -subj /CN=g1 -days 1".split()
    run(*sign, "-key", node / "node.key", "-out", node / "node.crt")
    assert "within 30 days" in weir("check", "--config", node / "weir.toml", check=False).stderr


def test_check_finds_an_empty_file_of_authorities(tmp_path):
    plant, site, empty = tmp_path / "plant", tmp_path / "site", tmp_path / "empty.crt"
    empty.touch()
    init_plant(plant)
    weir(
        *("init", "gateway", "--dir", site, "--data", tmp_path / "data", "--hosts", "g1"),
        *("--office", "main=o1", "--office-token", f"main={plant}/read.token"),
        *("--office-ca", f"main={plant}/authority.crt", "--set", "gateway.landing=in"),
    )
    for node, key in [
        (site / "gateway1", "offices.main.authority"),
        (plant / "plant1", "link.outbox_authority"),
    ]:
        done = weir("check", "--config", node / "weir.toml", "--set", f"{key}={empty}", check=False)
        assert f"cannot use the authority {empty}" in done.stderr and key in done.stderr


@pytest.mark.parametrize("key", ["node.connections_max", "sql.workers", "sql.time_limit"])
def test_check_finds_a_limit_of_zero(tmp_path, key):
    init_plant(tmp_path / "site")
    words = ("check", "--config", tmp_path / "site/plant1/weir.toml", "--set", f"{key}=0")
    assert "0 allows nothing" in weir(*words, check=False).stderr
