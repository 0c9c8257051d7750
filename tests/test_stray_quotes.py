"""What two lines with stray quotes cost the lines between them."""

import pytest


@pytest.mark.parametrize("between, saved, dropped", [(1000, 1000, 2), (17, 17, 2), (16, 0, 18)])
def test_a_batch_is_saved_and_each_refused_row_is_counted(shared_cluster, between, saved, dropped):
    plant = shared_cluster.substations[0]
    good = [f'g{between},i={n} Quality="Good"' for n in range(between)]
    answer = plant.leader().post("/write", "\n".join(['bad s="open', *good, 'bad s="12" pipe"']))
    assert answer.status == 400 and f'dropped={dropped}"' in answer.text
    shared_cluster.wait_current(plant)
    count = f"SELECT count(*) FROM samples WHERE measurement = 'g{between}'"
    assert shared_cluster.rows(count) == [[saved]]
