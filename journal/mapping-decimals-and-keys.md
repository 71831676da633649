# Decimals, and one _id for each key

A `numeric` has up to 131,072 digits and a scale that matters (1.10 is not 1.1). Decimal128 keeps the scale but has 34 digits.

| Option | Lossless | Compares and sums as a number |
|---|---|---|
| Double | no | approximately |
| Always a string | yes | no |
| Decimal128, and halt on longer values | yes | yes, but one odd row stops a migration |
| Rounded Decimal128 and an exact companion | yes | yes, but a sum is silently wrong |
| **Decimal128, and a string for longer values** | yes | all but the long values |

The last was chosen; `as: string` gives the second. A string is read back only if Decimal128 could not hold it, so each
value has one form. The conversion is written here with 128-bit arithmetic, and a property test compares it with the driver's.

An application's number is accepted only if it is exact. Reading the double 19.99 by its shortest digits would be
friendlier, but MongoDB does not take it for decimal 19.99, so the two databases would disagree about the stored value.

## Keys

Two `_id`s must have one key exactly when MongoDB takes them for one. Otherwise two documents share a row, and one of
them is hidden from the proof. A lenient reader breaks this in many ways: fields of a composite `_id` in another
order, a left-over companion, `"[1,2]"` for `"[1, 2]"`, the number 1E+40 for its string of digits. Rather than list them,
the codec writes the `_id` again from the values it read, and compares the two as MongoDB would. Any other spelling
is a foreign key. Single integer, text, UUID and bytes keys skip the check.

In the other direction 1.10 and 1.1 are one key, and a delete knows only the key. So `_id` always holds the normal
form, byte for byte, and `NAME__exact` holds the row's own value when it differs. That happens only for a decimal
key with no fixed scale, and for a float key of -0.
