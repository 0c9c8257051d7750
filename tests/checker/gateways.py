"""Faults of a gateway. No promise rests on one, so it may lose its disk at any time."""

import contextlib

from checker.faults import ClusterStorm, Fault
from harness import Node


class GatewayStorm(ClusterStorm):
    def draw(self) -> list[contextlib.AbstractContextManager[str]]:
        if not self.deck:
            self.deck = ["kill", "pause", "wipe", "restore", "clock", "rot"]
            self.deck += ["cut", "cut_one_way"] * self.machines.isolated
            self.deck += ["fill"] * bool(self.machines.volumes)
            self.deck += ["bad_disk"] * ("bad_disk" in self.further_kinds)
            self.chance.shuffle(self.deck)
        return [getattr(self, self.deck.pop())(self.nodes[0])]

    def may_lose_disk(self, node: Node) -> bool:
        return True

    def others(self, node: Node) -> list[Node]:
        return self.machines.cluster.office

    @contextlib.contextmanager
    def cut(self, node: Node) -> Fault:
        """From the whole office, or from half of it."""
        office = self.others(node)
        away = self.chance.sample(office, len(office) // self.chance.choice([1, 2]))
        with self.losing(([node], away), (away, [node])):
            yield f"cut {node} from {away}"

    @contextlib.contextmanager
    def rot(self, node: Node) -> Fault:
        with self.down([node]):
            for path in sorted((node.data / "cache").rglob("*")):
                if path.is_file() and path.stat().st_size and self.chance.random() < 0.2:
                    self.flip_a_bit(path)
        yield f"spoil {node}"
