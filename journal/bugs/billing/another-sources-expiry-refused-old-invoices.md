# Another source's short retention refused old invoices

- **Found by:** An independent test of retention.
- **Showed as:** A bill as of a mark, and a follower of meters, got 409 for a source that had never had a meter.
- **Cause:** Every source is asked whether it has the mark's history, and one whose files had expired past the mark refused.
- **Fix:** Names never expire. So such a source passes if none of the selected series had begun by then. One with a lineage break still refuses, since it may have lost names.
- **Cost:** There the mark's history can be checked [only by its time](../retention/a-mark-of-another-history-passed.md).
- **Test:** `test_an_expired_cursor_is_refused_with_what_to_do`.
