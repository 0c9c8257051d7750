"""Outboxes on servers: Debian's OpenSSH and vsftpd on loopback, and the relay's upload port.

Each server shows a folder that the relay empties. `tools/install servers` installs the two.
"""

import contextlib
import getpass
import os
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from harness import free_hosts, wait_until, weir
from harness.hanging_diode import HangingDiode
from harness.process import children_of
from harness.program import preloadable

SSHD = Path("/usr/sbin/sshd")
VSFTPD = Path("/usr/sbin/vsftpd")
SMALL = {"budget.outage": "20s", "budget.catch_up": "5s"}
OLD_SERVER = (
    "Ciphers aes128-cbc\nMACs hmac-sha1\nKexAlgorithms diffie-hellman-group14-sha1\n"
    "HostKeyAlgorithms ssh-rsa"
)


def free_port():
    return int(free_hosts(1).rpartition(":")[2])


@contextlib.contextmanager
def serving(command, port, env=None):
    with subprocess.Popen(command, env=env) as server:
        try:
            wait_until(lambda: not socket.create_connection(("127.0.0.1", port)).close(), "server")
            yield server
        finally:
            server.terminate()


def point_at(plant, **settings):
    for node in plant.nodes:
        node.restart(*(f"--set=link.{key}={value}" for key, value in settings.items()))


def carries_load_through_a_stall(cluster, start_load):
    plant = cluster.substations[0]
    plant.faults(drop=0.01)
    cluster.wait_current(plant)
    load = start_load(plant, rate=20_000, duration="4s")
    plant.faults(mode="stall")
    leader = plant.leader()
    load.wait()
    assert leader.metrics()["weir_sender_stalled"] == 1
    assert len(list(plant.nodes[0].folder.glob("outbox/*.weir"))) < 30
    plant.faults(mode="pass")
    load.check(cluster)


def carries_load_with_no_alarm(cluster, start_load):
    plant = cluster.substations[0]
    load = start_load(plant, rate=20_000, duration="4s")
    load.wait()
    load.check(cluster)
    assert all("outbox_unwritable" not in str(node.status()["alarms"]) for node in plant.nodes)


def sends_nothing(plant):
    wait_until(lambda: "outbox_unwritable" in str(plant.leader().status()["alarms"]), "alarm")
    assert all(node.metrics()["weir_sender_files_total"] == 0 for node in plant.nodes)


def leave_uploads_that_cannot_be_overwritten(plant):
    for node in plant.nodes:
        (plant.nodes[0].folder / f"outbox/.{node.name}.part").symlink_to("nowhere/part")


def ssh_key(path, kind="ed25519", passphrase=""):
    subprocess.run(["ssh-keygen", "-q", "-t", kind, "-N", passphrase, "-f", path], check=True)
    return path.with_suffix(".pub").read_text()


def sftp_server(folder, port, first="", env=None):
    """It takes the key `user`, and has the key `host`. The settings in `first` win."""
    (folder / "sshd_config").write_text(
        f"{first}ListenAddress 127.0.0.1:{port}\nHostKey {folder}/host\nPidFile none\n"
        f"AuthorizedKeysFile {folder}/user.pub\nStrictModes no\nPasswordAuthentication no\n"
        "KbdInteractiveAuthentication no\nUsePAM no\nSubsystem sftp internal-sftp\n"
        "ForceCommand internal-sftp\nDisableForwarding yes\n"
    )
    with contextlib.suppress(PermissionError):
        Path("/run/sshd").mkdir(exist_ok=True)  # only a server that runs as root needs it
    return serving([SSHD, "-D", "-f", folder / "sshd_config"], port, env)


@pytest.mark.skipif(not SSHD.exists(), reason="needs openssh-server")
def test_sftp_carries_files_only_to_the_known_host(start_cluster, start_load, tmp_path):
    cluster = start_cluster(settings=SMALL)
    plant, port = cluster.substations[0], free_port()
    host_key, _, other_key = (ssh_key(tmp_path / name) for name in ("host", "user", "other"))
    rsa_key = ssh_key(tmp_path / "rsa", "rsa")  # `ssh-keyscan` lists such a one first
    known_hosts = tmp_path / "known_hosts"
    known_hosts.write_text(f"[127.0.0.1]:{port} {other_key}")
    url = f"sftp://{getpass.getuser()}@127.0.0.1:{port}{plant.nodes[0].folder}/outbox"

    with sftp_server(tmp_path, port):
        point_at(plant, outbox=url, known_hosts=known_hosts, ssh_key_file=tmp_path / "user")
        sends_nothing(plant)

        leave_uploads_that_cannot_be_overwritten(plant)
        known_hosts.write_text(f"[127.0.0.1]:{port} {rsa_key}[127.0.0.1]:{port} {host_key}")
        carries_load_through_a_stall(cluster, start_load)


def sftp_alarm(plant, folder, first="", path=None, retired=None, kind="ed25519", **settings):
    """Points the plant at a server with such a key. Gives its alarms, or None if it sends."""
    port, outbox = free_port(), plant.nodes[0].folder / "outbox"
    keys = [ssh_key(folder / "retired", retired)] if retired else []
    keys.append(ssh_key(folder / "host", kind))
    (folder / "known_hosts").write_text("".join(f"[127.0.0.1]:{port} {key}" for key in keys))
    url = f"sftp://{getpass.getuser()}@127.0.0.1:{port}{path or outbox}"

    def outcome():
        if any(node.metrics()["weir_sender_files_total"] for node in plant.nodes):
            return [None]
        alarms = str(plant.leader().status()["alarms"])
        return not retired and "outbox_unwritable" in alarms and [alarms]

    with sftp_server(folder, port, f"{first}ForceCommand internal-sftp -d {outbox.parent}\n"):
        known = folder / "known_hosts"
        point_at(plant, outbox=url, known_hosts=known, ssh_key_file=folder / "user", **settings)
        return wait_until(outcome, "files or an alarm")[0]


@pytest.mark.skipif(not SSHD.exists(), reason="needs openssh-server")
@pytest.mark.parametrize("set_up", [{"path": "/~/outbox"}, {"retired": "ecdsa"}])
def test_sftp_finds_a_home_folder_and_passes_over_a_retired_key(start_cluster, tmp_path, set_up):
    ssh_key(tmp_path / "user")
    assert sftp_alarm(start_cluster(settings=SMALL).substations[0], tmp_path, **set_up) is None


@pytest.mark.skipif(not SSHD.exists(), reason="needs openssh-server")
@pytest.mark.parametrize("given", ["three plain words", "another"])
def test_sftp_unlocks_its_key_or_asks_for_the_passphrase(start_cluster, tmp_path, given):
    plant, secret = start_cluster(settings=SMALL).substations[0], tmp_path / "passphrase"
    ssh_key(tmp_path / "user", passphrase="three plain words")
    secret.write_text(given + "\n")
    alarm = sftp_alarm(plant, tmp_path, outbox_token_file=secret)
    assert "Its passphrase" in alarm if given == "another" else alarm is None


@pytest.mark.skipif(not SSHD.exists(), reason="needs openssh-server")
@pytest.mark.parametrize(
    ("kind", "only"),
    [
        ("rsa", ""),
        ("ed25519", "Ciphers aes256-ctr\nMACs hmac-sha2-256-etm@openssh.com"),
        ("ecdsa", "Ciphers aes256-gcm@openssh.com"),
        ("ed25519", "Ciphers chacha20-poly1305@openssh.com\nKexAlgorithms curve25519-sha256"),
        ("rsa", OLD_SERVER),
    ],
    ids=["rsa", "etm", "gcm", "chacha20", "old"],
)
def test_sftp_agrees_with_a_hardened_server_and_an_old_one(start_cluster, tmp_path, kind, only):
    ssh_key(tmp_path / "user", kind)
    plant = start_cluster(settings=SMALL).substations[0]
    assert sftp_alarm(plant, tmp_path, only + "\n", kind=kind) is None


@pytest.mark.skipif(not SSHD.exists(), reason="needs openssh-server")
def test_sftp_takes_files_that_windows_has_saved(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL)
    plant, port = cluster.substations[0], free_port()
    keys = ssh_key(tmp_path / "rsa", "rsa"), ssh_key(tmp_path / "host")
    known_hosts, user = tmp_path / "known_hosts", tmp_path / "user"
    lines = ("\t".join([f"[127.0.0.1]:{port}", *key.split()[:2]]) + "\n" for key in keys)
    known_hosts.write_text("".join(lines), newline="\r\n")
    ssh_key(user)
    user.write_text(user.read_text(), newline="\r\n")
    url = f"sftp://{getpass.getuser()}@127.0.0.1:{port}{plant.nodes[0].folder}/outbox"

    with sftp_server(tmp_path, port):
        point_at(plant, outbox=url, known_hosts=known_hosts, ssh_key_file=user)
        cluster.wait_current(plant)


@pytest.mark.skipif(not SSHD.exists(), reason="needs openssh-server")
def test_sftp_takes_a_wildcard_for_a_host_in_upper_case(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL)
    plant, port = cluster.substations[0], free_port()
    host_key, _ = (ssh_key(tmp_path / name) for name in ("host", "user"))
    known_hosts = tmp_path / "known_hosts"
    known_hosts.write_text(f"[local*]:{port} {host_key}")
    url = f"sftp://{getpass.getuser()}@LOCALHOST:{port}{plant.nodes[0].folder}/outbox"

    with sftp_server(tmp_path, port):
        point_at(plant, outbox=url, known_hosts=known_hosts, ssh_key_file=tmp_path / "user")
        cluster.wait_current(plant)


@pytest.mark.skipif(not SSHD.exists(), reason="needs openssh-server")
def test_sftp_gives_its_password_to_a_server_that_prompts_for_it(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL)
    plant, port = cluster.substations[0], free_port()
    known_hosts, password = tmp_path / "known_hosts", tmp_path / "password"
    known_hosts.write_text(f"[127.0.0.1]:{port} {ssh_key(tmp_path / 'host')}")
    password.write_text("open-sesame\n")
    (tmp_path / "pam").mkdir()
    (tmp_path / "pam/other").write_text(
        f"auth requisite pam_exec.so expose_authtok /bin/grep -qzxFf {password}\n"
        + "".join(f"{step} required pam_permit.so\n" for step in ("auth", "account", "session"))
    )
    library = preloadable(Path(__file__).parent / "harness/own_pam_rules.c", tmp_path)
    env = {"LD_PRELOAD": str(library), "PAM_RULES": str(tmp_path / "pam")}
    prompts = "UsePAM yes\nKbdInteractiveAuthentication yes\nPermitRootLogin yes\n"
    url = f"sftp://{getpass.getuser()}@127.0.0.1:{port}{plant.nodes[0].folder}/outbox"

    with sftp_server(tmp_path, port, prompts, env):
        point_at(plant, outbox=url, known_hosts=known_hosts, outbox_token_file=password)
        cluster.wait_current(plant)


def descendants(pid):
    return [one for child in children_of(pid) for one in (child, *descendants(child))]


@pytest.mark.skipif(not SSHD.exists(), reason="needs openssh-server")
def test_a_dead_sftp_connection_is_given_up_in_seconds(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL)
    plant, port = cluster.substations[0], free_port()
    host_key, _ = (ssh_key(tmp_path / name) for name in ("host", "user"))
    known_hosts = tmp_path / "known_hosts"
    known_hosts.write_text(f"[127.0.0.1]:{port} {host_key}")
    url = f"sftp://{getpass.getuser()}@127.0.0.1:{port}{plant.nodes[0].folder}/outbox"

    def files():
        return sum(node.metrics()["weir_sender_files_total"] for node in plant.nodes)

    with sftp_server(tmp_path, port) as server:
        point_at(plant, outbox=url, known_hosts=known_hosts, ssh_key_file=tmp_path / "user")
        cluster.wait_current(plant)
        sessions = descendants(server.pid)
        try:
            for pid in sessions:
                os.kill(pid, signal.SIGSTOP)
            before = files()
            wait_until(lambda: files() > before + 20, "files on a new connection", 60)
        finally:
            for pid in sessions:
                os.kill(pid, signal.SIGKILL)


def ftp_server(plant, folder, port, more=""):
    (folder / "vsftpd.conf").write_text(
        f"listen=YES\nlisten_address=127.0.0.1\nlisten_port={port}\nrun_as_launching_user=YES\n"
        f"anonymous_enable=YES\nanon_root={plant.nodes[0].folder}\nwrite_enable=YES\n"
        f"anon_upload_enable=YES\nanon_other_write_enable=YES\nanon_world_readable_only=NO\n{more}"
    )
    return serving([VSFTPD, folder / "vsftpd.conf"], port)


def ftp_tls(site, scheme):
    """With its default ciphers and this kind of key, vsftpd speaks only TLS 1.3."""
    return (
        "ssl_enable=YES\nallow_anon_ssl=YES\nforce_anon_data_ssl=YES\nforce_anon_logins_ssl=YES\n"
        f"implicit_ssl={'YES' if scheme == 'ftps' else 'NO'}\n"
        f"rsa_cert_file={site}/relay1/node.crt\nrsa_private_key_file={site}/relay1/node.key\n"
    )


@pytest.mark.skipif(not VSFTPD.exists(), reason="needs vsftpd")
def test_ftp_carries_files(start_cluster, start_load, tmp_path):
    cluster = start_cluster(settings=SMALL)
    plant, port = cluster.substations[0], free_port()
    with ftp_server(plant, tmp_path, port):
        point_at(plant, outbox=f"ftp://127.0.0.1:{port}/outbox")
        carries_load_through_a_stall(cluster, start_load)


@pytest.mark.skipif(not VSFTPD.exists(), reason="needs vsftpd")
@pytest.mark.parametrize(
    "rule",
    ["cmds_denied=RNFR", "deny_file=.*", "anon_other_write_enable=NO"],
    ids=["no renames", "no hidden names", "only uploads"],
)
def test_ftp_carries_files_under_their_own_names(start_cluster, start_load, tmp_path, rule):
    cluster = start_cluster(settings=SMALL)
    plant, port = cluster.substations[0], free_port()
    with ftp_server(plant, tmp_path, port, rule + "\n"):
        point_at(plant, outbox=f"ftp://127.0.0.1:{port}/outbox")
        carries_load_with_no_alarm(cluster, start_load)


@pytest.mark.skipif(not SSHD.exists(), reason="needs openssh-server")
@pytest.mark.parametrize("denied", ["rename", "rename,remove"])
def test_sftp_carries_files_under_their_own_names(start_cluster, start_load, tmp_path, denied):
    cluster = start_cluster(settings=SMALL)
    ssh_key(tmp_path / "user")
    plant, port = cluster.substations[0], free_port()
    known_hosts = tmp_path / "known_hosts"
    known_hosts.write_text(f"[127.0.0.1]:{port} {ssh_key(tmp_path / 'host')}")
    url = f"sftp://{getpass.getuser()}@127.0.0.1:{port}{plant.nodes[0].folder}/outbox"
    with sftp_server(tmp_path, port, f"ForceCommand internal-sftp -P {denied}\n"):
        point_at(plant, outbox=url, known_hosts=known_hosts, ssh_key_file=tmp_path / "user")
        carries_load_with_no_alarm(cluster, start_load)


@pytest.mark.skipif(not VSFTPD.exists(), reason="needs vsftpd")
def test_ftp_sees_a_stall_though_its_listings_are_refused(start_cluster, start_load, tmp_path):
    cluster = start_cluster(settings=SMALL)
    plant, port = cluster.substations[0], free_port()
    with ftp_server(plant, tmp_path, port, "dirlist_enable=NO\n"):
        point_at(plant, outbox=f"ftp://127.0.0.1:{port}/outbox")
        carries_load_through_a_stall(cluster, start_load)


@pytest.mark.skipif(not VSFTPD.exists(), reason="needs vsftpd")
def test_ftp_names_a_server_that_tells_nothing_of_its_files(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL)
    plant, port = cluster.substations[0], free_port()
    with ftp_server(plant, tmp_path, port, "cmds_denied=NLST,MDTM\n"):
        point_at(plant, outbox=f"ftp://127.0.0.1:{port}/outbox")
        wait_until(lambda: "550 Permission denied" in str(plant.leader().status()["alarms"]))
        cluster.wait_current(plant)


@pytest.mark.skipif(not VSFTPD.exists(), reason="needs vsftpd")
def test_ftp_follows_a_folder_that_is_replaced(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL)
    plant, port = cluster.substations[0], free_port()
    outbox = plant.nodes[0].folder / "outbox"
    with ftp_server(plant, tmp_path, port):
        point_at(plant, outbox=f"ftp://127.0.0.1:{port}/outbox")
        cluster.wait_current(plant)
        outbox.rename(outbox.with_name("hidden"))
        outbox.mkdir(exist_ok=True)
        cluster.wait_current(plant, 90)


@pytest.mark.skipif(not VSFTPD.exists(), reason="needs vsftpd")
def test_ftp_removes_a_broken_upload_that_it_cannot_overwrite(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL)
    plant, port = cluster.substations[0], free_port()
    leave_uploads_that_cannot_be_overwritten(plant)
    with ftp_server(plant, tmp_path, port):
        point_at(plant, outbox=f"ftp://127.0.0.1:{port}/outbox")
        cluster.wait_current(plant)


@pytest.mark.skipif(not VSFTPD.exists(), reason="needs vsftpd")
@pytest.mark.parametrize("scheme", ["ftps", "ftpes"])
def test_ftp_under_tls_carries_files_only_to_the_certified_host(
    start_cluster, start_load, tmp_path, scheme
):
    cluster = start_cluster(settings=SMALL)
    plant, port = cluster.substations[0], free_port()
    for site in ("diode", "other"):
        weir("init", "relay", "--dir", tmp_path / site, "--hosts", f"127.0.0.1:{port}")
    url = f"{scheme}://127.0.0.1:{port}/outbox"
    with ftp_server(plant, tmp_path, port, ftp_tls(tmp_path / "diode", scheme)):
        point_at(plant, outbox=url, outbox_authority=tmp_path / "other/authority.crt")
        sends_nothing(plant)
        point_at(plant, outbox=url, outbox_authority=tmp_path / "diode/authority.crt")
        carries_load_through_a_stall(cluster, start_load)


@pytest.mark.skipif(not VSFTPD.exists(), reason="needs vsftpd")
@pytest.mark.parametrize("scheme", ["ftps", "ftpes"])
@pytest.mark.parametrize("ciphers", ["ssl_ciphers=HIGH\n", ""], ids=["tls1.2", "tls1.3"])
def test_no_upload_fails_under_tls(start_cluster, tmp_path, scheme, ciphers):
    plant, port = start_cluster(settings=SMALL).substations[0], free_port()
    site = tmp_path / "diode"
    weir("init", "relay", "--dir", site, "--hosts", f"127.0.0.1:{port}")

    def total(name):
        return sum(node.metrics()[f"weir_sender_{name}_total"] for node in plant.nodes)

    with ftp_server(plant, tmp_path, port, ftp_tls(site, scheme) + ciphers):
        url = f"{scheme}://127.0.0.1:{port}/outbox"
        point_at(plant, outbox=url, outbox_authority=site / "authority.crt")
        wait_until(lambda: total("files") >= 30, "files", 60)
        assert total("failed_files") == 0


@pytest.mark.skipif(not VSFTPD.exists(), reason="needs vsftpd")
def test_ftpes_never_falls_back_to_plain_text(cluster, tmp_path):
    plant, port = cluster.substations[0], free_port()
    with ftp_server(plant, tmp_path, port):
        point_at(plant, outbox=f"ftpes://127.0.0.1:{port}/outbox")
        sends_nothing(plant)


def test_http_carries_files(start_cluster, start_load, tmp_path):
    cluster = start_cluster(settings=SMALL)
    plant = cluster.substations[0]
    (tmp_path / "token").write_text(cluster.token)
    point_at(plant, outbox=f"{plant.relay.http}/files", outbox_token_file=tmp_path / "token")
    for node in plant.nodes:
        shutil.rmtree(node.folder / "outbox")
    carries_load_through_a_stall(cluster, start_load)


def test_all_data_passes_an_http_upload_that_hangs(cluster, start_load, tmp_path):
    plant = cluster.substations[0]
    (tmp_path / "token").write_text(cluster.token)
    with HangingDiode(plant.relay) as diode:
        point_at(plant, outbox=f"{diode.url}/files", outbox_token_file=tmp_path / "token")
        cluster.wait_current(plant)
        load = start_load(plant, rate=20_000, duration="1h")
        cluster.wait_for_rows("SELECT count(*) > 0 FROM samples WHERE db = 'load'", [[True]])
        term = plant.leader().status()["term"]

        diode.hang_next_upload()
        load.stop()
        load.check(cluster)
        assert diode.upload_still_hangs()
        assert plant.leader().status()["term"] == term


@pytest.mark.skipif(not SSHD.exists(), reason="needs openssh-server")
def test_a_stopped_diode_is_an_outage_until_its_reads_have_shown(
    start_cluster, start_load, tmp_path
):
    cluster = start_cluster(settings=SMALL | {"budget.outage": "120s"})
    plant, port = cluster.substations[0], free_port()
    outbox = plant.nodes[0].folder / "outbox"
    if os.statvfs(outbox).f_flag & os.ST_NOATIME:
        pytest.skip("needs a volume that keeps access times")
    host_key, _ = (ssh_key(tmp_path / name) for name in ("host", "user"))
    known_hosts = tmp_path / "known_hosts"
    known_hosts.write_text(f"[127.0.0.1]:{port} {host_key}")
    url = f"sftp://{getpass.getuser()}@127.0.0.1:{port}{outbox}"
    login = {"known_hosts": known_hosts, "ssh_key_file": tmp_path / "user"}

    def await_turnover():
        files = wait_until(lambda: list(outbox.glob("*.weir")), "a file")
        wait_until(lambda: not any(path.exists() for path in files), "their removal")

    with sftp_server(tmp_path, port):
        plant.faults(mode="stall", never_delete=True)
        point_at(plant, outbox=url, remove_after="2s", **login)
        load = start_load(plant, rate=2000)
        await_turnover()
        plant.faults(mode="pass")
        cluster.wait_current(plant)
        await_turnover()
        await_turnover()

        plant.faults(mode="stall")
        wait_until(lambda: plant.leader().metrics()["weir_sender_stalled"], "a stall")
        unread = [path for path in outbox.glob("*.weir") if is_unread(path)]
        time.sleep(4)
        assert unread and all(path.exists() for path in unread)
        plant.faults(mode="pass")
        load.stop()
        load.check(cluster)


def is_unread(path):
    with contextlib.suppress(FileNotFoundError):
        return path.stat().st_atime == 0
    return False
