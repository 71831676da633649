# jsonb as nested BSON, and the codec's speed

Times are from `go test ./internal/core/mapping -bench .` on a shared 32-core AMD EPYC VM, whose speed moved by 2x between runs.

## jsonb

| Option, for a 120-byte value | To document | To row | Queryable |
|---|---|---|---|
| A string (`as: string`) | 102 ns | 4,092 ns | no |
| **Nested BSON** | 1,172 ns | 1,350 ns | yes |

The string was expected to be cheaper both ways. It is not: an application may have written it, so it must be
validated and normalised, while nested BSON with its names in order is written straight out in normal form.

Numbers take the first type that gives their digits back. Decimal128 for every fraction would be more uniform, but
`{"j.rate": 0.1}` from an ordinary driver is a double, and would not match. What BSON cannot hold goes in binary
subtype 128 as JSON text; a wrapper document would have needed a reserved name, and an escape for that name.

Checked once against real servers: 2,000 generated JSON texts had the same normal form here as in PostgreSQL 18, and
2,000 generated rows of random tables came back unchanged from MongoDB 8.3 after an insert and a `$set`.

## Speed

A 300-byte row of seven columns, with a UUID, a decimal and a timestamp. Three alternating runs, in ns:

| | To document | To row |
|---|---|---|
| The driver, from and to `bson.D`, with no conversion of values | 1,446 / 1,562 / 1,421 | 4,954 / 4,947 / 4,781 |
| First codec: a slice for each field found | 317 / 304 / 327 | 738 / 680 / 728 |
| **Offsets for each field, found in one loop** | 383 / 358 / 311 (same code) | 441 / 557 / 469 |

Neither direction allocates for tables of up to 32 columns without jsonb or arrays. The aim was 100 to 200 ns each
way. Encoding reached 163 ns in one run; decoding has not come close.

One step went backwards. Holding the offsets and the document in one struct made the offsets escape to the heap,
since escape analysis does not tell a struct's fields apart, and decoding took about 1,250 ns. The test that counts
allocations caught it.
