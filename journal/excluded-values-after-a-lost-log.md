# Excluded values after a lost log need the operator's choice

**The problem** was [left open](refused-row-inherits-excluded.md). A document that is deleted and made again in a lost part of MongoDB's log looks like an update, so `recopy` gave the new row the old one's password hash. No rule is right for both.

**Fix.** `recopy` needs `--keep-excluded` or `--reset-excluded` for each table that has such columns. A reset notes every key as deleted, and the sweep that already follows writes each as a new row.
The command refuses at once under the halt for a lost log. Otherwise the job stops when it finds the log short, so a `recopy` whose log is whole is never asked.

**Wrong guess.** That the job's search for deletions fails on a lost log. On a replica set that was initiated again it read the new oplog and succeeded, since only replay's way of opening the log looks for the bookmark's last move. The test of a `recopy` with no halt showed that. The job now opens the log that way too.

**Tests.** `TestNewRowWhoseLogIsLostGetsNoExcludedValue` and `TestRecopyThatFindsTheLogLostAsksAboutExcludedValues`.

**It stays open,** as the first test's expected failure: either choice can be wrong for some row. A mark in each document would tell a new one from an old, but an application that replaces a whole document drops the mark, so its row would lose its values.
