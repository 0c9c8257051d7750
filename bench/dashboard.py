"""Three panels on the generator's data, of someone who watches one substation."""

RECENT = "time > now() - INTERVAL 5 MINUTE"
PANELS = {
    "one phasor channel": f"""SELECT time, value FROM samples WHERE {{where}} AND {RECENT}
        AND key = 'phasor,bay=b00,device=d00000' AND field = 'v_a' ORDER BY time""",
    "newest of a bay": "SELECT key, field, value FROM latest WHERE {where} AND tags.bay = '{bay}'",
    "a bay's power": f"""SELECT time_bucket('1 minute', time), avg(value) FROM samples
        WHERE {{where}} AND {RECENT} AND tags.bay = '{{bay}}' AND field = 'power_kw' GROUP BY 1""",
}
