"""One office's mark at another, whose retention may differ."""

from harness import wait_until, weir

SEALS_EACH_SECOND = {"budget.outage": "60s", "budget.catch_up": "4s"}


def put_in_force(office, rule):
    for node in office.office:
        node.restart("--set", f"office.retention={rule}")
    wait_until(lambda: "retention_unconfirmed" in str(office.chain()["alarms"]), "the alarm")
    wait_until(lambda: weir("retention", "s01", "--confirm", *office.office[0].target))


def test_rows_that_had_expired_at_a_mark_do_not_show_at_the_other_office(start_cluster):
    main = start_cluster(settings=SEALS_EACH_SECOND, options=["--second-office"])
    plant, standby = main.substations[0], main.at_second_office()

    def let_expire(office):
        def has_expired():
            office.wait_current(plant)
            return office.rows("SELECT key FROM samples WHERE db = ''") == [["meter"]]

        put_in_force(office, "pmu*=2s")
        wait_until(has_expired, "expiry")

    def as_of_mark(key):
        return f"SELECT value FROM read_samples(as_of := '{mark}') WHERE key = '{key}'"

    def standby_on(key):
        def verdict():
            response = standby.office[0].post("/sql", as_of_mark(key))
            return response if response.status != 503 else None

        return wait_until(verdict, "an answer")

    plant.write("pmu hz=50 1\nmeter wh=7 1")
    main.wait_current(plant)
    standby.wait_current(plant)
    put_in_force(standby, "pmu*=1y")
    let_expire(main)
    [[mark]] = main.rows("SELECT mark()")
    standby.wait_current(plant)
    refusal = standby_on("pmu")
    assert refusal.status == 409 and "never had its retention rules" in refusal.text
    assert main.rows(as_of_mark("meter")) == [[7]]

    let_expire(standby)
    assert standby_on("meter").ok().json()["rows"] == [[7]]
