# Every office node reports every chain, so the rules merge the nodes' views. A repaired file, or
# a gap that the budget is still filling, is no alert.
groups:
  - name: weir
    rules:
      - alert: WeirAlarm
        expr: max by (job, subject, code) (weir_alarm{subject!=""})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.code }} on {{ $labels.subject }}"
          runbook: "runbook.md#{{ $labels.code }}"

      - alert: WeirNodeAlarm
        expr: weir_alarm{subject=""}
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.code }} on {{ $labels.instance }}"
          runbook: "runbook.md#{{ $labels.code }}"

      - alert: WeirBehind
        expr: >
          min by (job, source) (weir_chain_lag_seconds) > 10
          and on (job, source) weir_chain_state{state="live"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.source }} has no gap, but is over 10 s behind"
          runbook: "runbook.md#weirbehind"

      - alert: WeirUnreachable
        expr: up{job="weir"} == 0 or absent(up{job="weir"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}"
          runbook: "runbook.md#weirunreachable"
