rule_files: [../monitoring/alerts.yml]
tests:
  - name: six nodes' views of one alarm are one alert
    interval: 1m
    input_series:
      - {series: 'weir_alarm{job="weir",instance="a",subject="s07",code="gap_unsent"}', values: 1x9}
      - {series: 'weir_alarm{job="weir",instance="b",subject="s07",code="gap_unsent"}', values: 1x9}
    alert_rule_test:
      - eval_time: 1m
        alertname: WeirAlarm
        exp_alerts:
          - exp_labels: {job: weir, subject: s07, code: gap_unsent, severity: critical}
            exp_annotations: {summary: gap_unsent on s07, runbook: "runbook.md#gap_unsent"}

  - name: a slow diode alerts, and a catch-up within budget does not
    interval: 1m
    input_series:
      - {series: 'weir_chain_lag_seconds{job="weir",source="s01"}', values: 30x9}
      - {series: 'weir_chain_state{job="weir",source="s01",state="live"}', values: 1x9}
      - {series: 'weir_chain_lag_seconds{job="weir",source="s02"}', values: 28800x9}
      - {series: 'weir_chain_state{job="weir",source="s02",state="live"}', values: 0 0 0 0 0 0}
    alert_rule_test:
      - eval_time: 5m
        alertname: WeirBehind
        exp_alerts:
          - exp_labels: {job: weir, source: s01, severity: warning}
            exp_annotations:
              summary: s01 has no gap, but is over 10 s behind
              runbook: "runbook.md#weirbehind"

  - name: a node that stops answering alerts
    interval: 1m
    input_series:
      - {series: 'up{job="weir",instance="a"}', values: 1 1 0 0 0 0 0 0}
    alert_rule_test:
      - {eval_time: 2m, alertname: WeirUnreachable, exp_alerts: []}
      - eval_time: 4m
        alertname: WeirUnreachable
        exp_alerts:
          - exp_labels: {job: weir, instance: a, severity: critical}
            exp_annotations:
              summary: Prometheus cannot scrape a
              runbook: "runbook.md#weirunreachable"
