# Foreign keys and sequences on the way back

Replay into PostgreSQL runs in the replica role, so no foreign key is checked and no default is drawn. A rollback could reopen a
database with orphans, and with a sequence behind `'INV-' || nextval(…)` about to repeat its numbers.

## Foreign keys

Eight lanes commit apart, and a child and its parent are seldom in the same one. So no batch can judge a foreign key.

| Option | Why not, or what for |
|---|---|
| Let the server check | Lanes would refuse rows that are right, and replacing a parent would cascade. |
| One lane for all tables that are joined | Most of a ledger is joined, so that is one connection. |
| An anti-join before the rollback | It costs the whole table, and misses the last writes. |
| Note every reference written, and check the notes | The notes are as many as the writes. |
| **Note only doubts** | A new reference whose parent the batch cannot see, and every parent that it removes. |

Only the last was built. The delete and the insert return the key's columns, so a reference that stays as it was costs no
lookup, and an old orphan under `NOT VALID` is let be, as the server would. The notes go with the `COMMIT`, in the same round trip.
Each rehearsal settles them. The switch settles the last few after the seal, while the other side closes.

Three things needed care, and each has a test:

- One lane adds a child and sees its parent, while another removes the parent and sees no child. So a removal is noted without
  looking, and is forgotten only after every batch that ran beside it has ended.
- A doubt is reported only when all lanes have passed its batch and 2 s have gone by. Otherwise a sound transaction that is half
  applied would show as a blocker. After the seal there is no such allowance.
- A worker caches a table's rules, and a foreign key or a default can be added without halting the table. Each batch checks the
  sum of their catalog ids while it holds the table's lock.

The orphan is replayed and not refused. Refusing it would mean replaying it again when its parent came.

## Sequences inside a default

The number has to be had from the value. Parsing the expression would cover a few spellings of the many. Running the default for
each candidate number in each row fails for any default with a date in it.

So the default is probed: it is run in a read-only transaction with seven numbers in place of `nextval`. If the results lie on a
line, or are the number between a common prefix and suffix, the reverse is known. Otherwise `check` names the column.

This also ended a fault. The raw values of such a column had been taken for the sequence's own, so ids made of a time and a
counter would have moved it to 2⁵⁵.
