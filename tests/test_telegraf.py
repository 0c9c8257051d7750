"""Batches of 1,000 metrics, as Telegraf's `influxdb` output sends them. It drops a refused one."""

import gzip
import random

import pytest

from harness import wait_until

HEADERS = {"User-Agent": "Telegraf/1.33.0 Go/1.23.4", "Content-Encoding": "gzip"}


def flush(node, db, lines):
    """Sends the batch until Telegraf would let go of it, and gives the last answer."""
    body = gzip.compress("\n".join(lines).encode(), 1)

    def attempt():
        answer = node.post(f"/write?db={db}", iter([body]), headers=HEADERS)
        return answer.status != 503 and answer

    return wait_until(attempt, "a final answer")


def long_messages():
    noise = random.Random(1)
    return [f'log text="{noise.randbytes(8000).hex()}" {n}' for n in range(1000)], 1000


def wide_new_metrics():
    fields = ",".join(f"register_{n}={n}i" for n in range(300))
    tags = "host=collector-7.substation-12,unit=feeder-protection"
    return [f"modbus,{tags},slave={n} {fields} 1" for n in range(1000)], 300_000


def many_short_strings():
    def fields(n):
        return ",".join(f's{field}="{n}.{field}"' for field in range(260))

    return [f"states {fields(n)} {n}" for n in range(1000)], 260_000


@pytest.mark.parametrize("batch", [long_messages, wide_new_metrics, many_short_strings])
def test_a_batch_past_the_limits_of_other_clients_is_saved_whole(start_cluster, batch):
    cluster = start_cluster()
    plant = cluster.substations[0]
    lines, samples = batch()
    assert flush(plant.nodes[0], "big", lines).status == 204
    cluster.wait_current(plant)
    assert cluster.rows("SELECT count(*) FROM samples WHERE db = 'big'") == [[samples]]


def test_a_refused_line_is_not_quoted_in_words_that_make_telegraf_repeat_it(shared_cluster):
    node = shared_cluster.substations[0].nodes[0]
    answer = flush(node, "echo", [f'log text="database not found{"." * 70_000}" 1'])
    assert answer.status == 400
    assert "database not found" not in answer.json()["error"]
