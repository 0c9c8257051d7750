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


def test_nor_does_an_inch_mark_in_a_faulty_lines_tag_cost_a_batch(shared_cluster):
    plant = shared_cluster.substations[0]
    good = [f'batch,i={n} Quality="Good"' for n in range(100)]
    lines = ['bad s="open', *good, 'pipe,size=12" flow=NaN']
    answer = plant.leader().post("/write", "\n".join(lines))
    assert answer.status == 400 and 'dropped=2"' in answer.text


def test_no_row_of_a_long_text_is_saved_if_its_end_is_no_line(shared_cluster):
    plant = shared_cluster.substations[0]
    rows = [f'smuggled,i={n} name="K1"' for n in range(100)]
    answer = plant.leader().post("/write", "\n".join(['log s="list', *rows, 'end" 1', "after v=1"]))
    assert answer.status == 400 and 'dropped=102"' in answer.text
    shared_cluster.wait_current(plant)
    saved = "SELECT measurement FROM samples WHERE measurement IN ('smuggled', 'after')"
    assert shared_cluster.rows(saved) == [["after"]]
