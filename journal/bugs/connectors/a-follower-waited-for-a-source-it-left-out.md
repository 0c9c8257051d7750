# A follower waited for a source that it left out

**Found by** an independent test of the fix for unreadable chains. With `source = 's01'`, it printed nothing while s02 had lost its majority.

**Cause.** Each step began with a mark of every source.

**Fix.** Once a second the follower asks which sources cannot pass its condition, whatever the other columns hold. Those are not asked for the mark, and keep the entry that they had.
One that had none gets an entry that refuses reads, since a missing entry would let a bill leave that source out.

**Cost.** A follower whose condition is widened reads the added sources from where it left them, and no longer from the present.

**Tests.** `test_a_follower_of_a_sound_source_does_not_wait_for_another`, `test_a_cursor_does_not_pass_a_source_that_was_left_out`.
