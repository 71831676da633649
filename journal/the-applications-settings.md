# Sessions that run the application's code have its settings

## Problem

Every session was pinned to UTC, ISO dates and the C locale, so that a value has one text. But a setting is also an input to the application's own code.
In Tokyo, `CHECK (day = starts::date)` refused a valid row on the way back. A trigger stamped the gateway's writes nine hours early. A generated column could not find a
function on the application's search path. And `money` is an integer whose meaning is the locale: 1500 yen was copied as `$15.00`, and the proof, reading it the same way, agreed.

## Decision

Replay's and the gateway's sessions take the settings that the first of `app_users` would get, from `pg_db_role_setting` and the server's defaults. The copy and the log stay pinned, since they run none of that code.

What Tidemark sends is read alike under any style, once a time carries `+00`. What comes back in `RETURNING` is not: an interval, a range or an array of times is text in the session's style.

| Option for that text | Why not |
|---|---|
| Read the row again after changing the settings back | A second statement and index search for each write |
| A function with `SET` clauses | It has to be installed and granted, and the gateway also serves where nothing is installed |
| **`(ARRAY[set_config(…), concat(value), set_config(…)])[n]`** | Chosen. An array's elements are worked out in order. Only columns whose text has a style pay for it |

`array_nulls` and `xmloption` stay pinned. Under the other values a null element has no text, and some stored XML cannot be read back.

Money's locale is in the plan, not looked up by each process. Two processes can then never disagree, a change is seen as a change and copies the table again,
and a migration that an earlier release took past its cutover keeps reading its documents in C.

A session cannot see the server's value of a setting that its own role overrides. `check` first refused every such case, which stopped migrations that no setting could affect.
It now refuses, with the `RESET`, only where a trigger, a check or `money` could depend on the value.
