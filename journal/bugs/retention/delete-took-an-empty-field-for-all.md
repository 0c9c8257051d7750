# `weir delete --field ''` deleted all fields

- **Found by:** An independent test of clients, as a lead. A script's unset variable gives it.
- **Cause:** An option that is empty looked like one that was left out.
- **Fix:** The command refuses it. The route still takes `field=` for all, since the released commands send that.
- **Test:** `test_a_delete_does_not_take_an_empty_field_for_all`.
