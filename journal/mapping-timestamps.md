# Timestamps: a date, and a companion for the microseconds

PostgreSQL keeps microseconds and a BSON date keeps milliseconds, so 999 in 1,000 values of `now()` do not fit.
The overflow form is therefore the usual form. It has to be lossless, stay a date for queries, sorts and indexes,
and survive an application that knows nothing about it and writes `$set: {at: DATE}` after cutover.

One document of each shape went into MongoDB 8.3, followed by `find({t: {$gte: DATE}})`.

| Option | Found | After a plain `$set` of a date (by reasoning) |
|---|---|---|
| Date alone | yes | Exact, but the copy loses data |
| int64 microseconds | no | The field has two types |
| `{date, micros}` in the field | no | Exact, but the field has two shapes, and each query misses one |
| Date, and a sibling with the remainder (0 to 999) | yes | Wrong: the old remainder is added to the new date |
| **Date, and a sibling with the whole time** | yes | Exact, with the one exception below |

The last was chosen. Because `NAME__us` repeats the whole time, a reader can tell when it is left over: it names
another millisecond, and is ignored. It is written only when there are microseconds, and then costs 14 bytes plus the
length of the name. int64 microseconds remain available as `as: micros`.

**The exception.** If the application sets the very millisecond that the companion names, the row keeps its old
microseconds. MongoDB reported 0 documents modified for such a `$set`, so no reader could see it, and for an
application that reads a document and saves it back this is the better result. The same happens if the date moves
away and later returns to that millisecond while the companion stays. Only a one-field form avoids this, at the price
of every date query. The row still equals the document to the millisecond.

A companion is no use in an array or as the whole `_id`; there a time with microseconds is `{date, micros}`. In a
composite `_id` the companion sits inside, so `_id.at` is always a date.

PostgreSQL's last 30 years overflow int64 when counted from 1970. The companion wraps round there, which is harmless
since it is checked against the date. `as: micros` has no such check, and uses `{date, micros}` for those years.
