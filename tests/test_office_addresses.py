"""Office nodes that change their addresses, which the simulated network does not have."""

import contextlib
import shutil
import time
import tomllib

import pytest

from harness import free_hosts, site_nodes, wait_until, weir


class Office:
    """Runs its nodes in the site's folder."""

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

    def command(self, *verb, number):
        node = self.running[number]
        peer = tomllib.loads((node.folder / "weir.toml").read_text())["peers"][node.name]
        command = ("node", *verb, node.name, "--peer-url", peer["url"], "--http", peer["http"])
        return (*command, *target_of(self.running[2 if 2 in self.running else 1]))

    def tell(self, *verb, number):
        command = self.command(*verb, number=number)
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


def target_of(node):
    return (*node.target, "--ca", node.authority)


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


def test_two_nodes_that_missed_a_command_find_those_that_moved_after_it(tmp_path):
    with contextlib.ExitStack() as stack:
        office = Office(tmp_path, stack)
        office.configure(0, 1, 2, 3)
        office.start(1, 2, 3, 4)
        office.wait_until_whole()
        office.stop(1)
        asked = office.running[2]
        wait_until(lambda: len(asked.status()["directory"]["keepers"]) == 3, "three keepers")
        office.stop(4)
        office.record_addresses(3)
        office.stop(2, 3)
        office.configure(0, 4, 5, 3)
        office.start(1, 4)
        for node in office.running.values():
            wait_until(lambda: sum(peer["up"] for peer in node.status()["nodes"]) == 2, "a peer")
        time.sleep(1)
        office.start(2, 3)
        office.wait_until_whole()


def test_a_command_outranks_a_wrong_address_of_the_directorys_leader(replaced):
    replaced.stop(1)

    def new_leader():
        names = {replaced.running[n].status()["directory"]["leader"] for n in (2, 3)}
        return names in ({"office2"}, {"office3"}) and int(names.pop()[-1])

    leader = wait_until(new_leader, "a leader")
    replaced.configure(*(9 if host == leader - 1 else host for host in range(3)))
    replaced.start(1)
    words = f"in the name of office{leader}"
    wait_until(lambda: words in str(replaced.running[1].status()), "an alarm")
    listen = replaced.hosts[leader - 1]
    host, port = listen.split(":")
    command = ("node", "replace", f"office{leader}", f"office{leader}")
    command += ("--peer-url", f"https://{host}:{int(port) + 1}", "--http", f"https://{listen}")
    wait_until(lambda: weir(*command, *target_of(replaced.running[2])), "a command")
    replaced.wait_until_whole()


def test_a_command_outranks_a_wrong_address_in_the_settings(replaced):
    command = replaced.command("replace", "office3", number=3)
    replaced.stop(1)
    replaced.configure(0, 1, 9)
    replaced.start(1)
    wait_until(lambda: "in the name of office3" in str(replaced.running[1].status()), "an alarm")
    wait_until(lambda: weir(*command), "a command")
    replaced.wait_until_whole()


def test_the_machine_that_a_node_has_left_is_not_taken_for_it(replaced, tmp_path):
    replaced.stop(1, 2, 3)
    shutil.copytree(replaced.site / "office3", replaced.site / "office3-left")
    shutil.copytree(tmp_path / "data/office3", tmp_path / "data/left")
    config = replaced.site / "office3-left/weir.toml"
    config.write_text(config.read_text().replace("data/office3", "data/left"))
    replaced.configure(0, 1, 5)
    replaced.start(1, 2, 4)

    def is_noticed():
        status = replaced.running[1].status()
        return "in the name of office3" in str(status) and not status["nodes"][2]["up"]

    wait_until(is_noticed, "an alarm")


def test_a_backup_from_before_a_replacement_is_restored(office, tmp_path):
    first, backup = office.running[1], tmp_path / "backup"
    wait_until(lambda: weir("backup", backup, *target_of(first)), "a backup")
    office.stop(2)
    office.configure(0, 1, 2, 3)
    office.start(4)
    office.tell("replace", "office2", number=4)
    office.stop(1, 3, 4)
    shutil.rmtree(tmp_path / "data")

    def restore(number):
        config = office.site / f"office{number}/weir.toml"
        return weir("restore", backup, "--confirm", "--config", config, check=False)

    assert "start it empty" in restore(4).stderr
    assert [restore(number).returncode for number in (1, 3)] == [0, 0]
    office.start(1, 3, 4)
    wait_until(lambda: weir("override", "--confirm", *target_of(first)))
    wait_until(lambda: weir("override", "s01", "--confirm", *target_of(first)))
    office.tell("replace", "office2", number=4)
    for node in office.running.values():
        wait_until(lambda: node.sql("SELECT count(*) FROM samples"), "an answer")


def test_a_node_that_keeps_running_finds_two_that_have_moved(replaced):
    replaced.stop(2, 3)
    replaced.configure(0, 4, 5)
    replaced.start(2, 3)
    replaced.wait_until_whole()


def test_a_restored_office_finds_a_replaced_node_that_has_moved_since(replaced, tmp_path):
    backup = tmp_path / "backup"
    wait_until(lambda: weir("backup", backup, *target_of(replaced.running[1])), "a backup")
    replaced.stop(1, 2, 3)
    replaced.configure(0, 1, 5)
    shutil.rmtree(tmp_path / "data")
    for number in (1, 2, 3):
        config = replaced.site / f"office{number}/weir.toml"
        weir("restore", backup, "--confirm", "--keep", "admin,s01", "--config", config)
    replaced.start(1, 2, 3)
    replaced.wait_until_whole()
