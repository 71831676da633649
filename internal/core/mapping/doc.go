// Package mapping turns rows into BSON documents and back, without loss.
//
// Apply decides where each column goes and records that in the table. A Codec
// works from the mapped table alone, and may be used from many goroutines. Its
// methods append to a buffer, whose spare capacity they may use as scratch.
//
// A document is _id and then each column's field, in column order, with nulls
// written out unless the table omits them. Two kinds of companion field hold what BSON's own type cannot,
// and only when there is something to hold: NAME__us beside a date that was
// cut to milliseconds, and NAME__exact for a key column that _id holds
// normalised. docs/mapping.md has the form of every type.
//
// # Where BSON falls short
//
//   - In an array, or as the whole _id, a time with microseconds is {date, micros}. The infinities are the lowest and
//     highest int64.
//   - In jsonb, a name's dots and leading dollar sign are percent-encoded. A JSON null as the whole value, a number of
//     over 34 digits, anything deeper than 64, and an array that is an element of a jsonb[] are JSON text in a binary
//     of subtype 128.
//   - A default name is percent-encoded where MongoDB would interpret it or Tidemark reserves it. A collection's name
//     of over 171 bytes is cut, and ends in a hash.
//
// # Reading what an application wrote
//
// Fields may come in any order, and a number may have any type that holds its value exactly. A missing field is null,
// or its column's default if that was a constant when the table was copied and the column is in no key or unique index.
// Any other document fits no row, and is reported.
//
// # Rules
//
// A unique index must take and refuse the same rows as the source's, or the rule counts as lost. So one that may meet
// nulls is partial, and one on COALESCE or a condition becomes an index for each case. A collation comes near to
// lower(a), but also takes a full-width letter for its plain one, so it does not stand in for that. An index compares
// values as they are written, which is why the validator allows one spelling of each.
//
// The validator keeps a check only if its form means the same to both databases. One whose pattern backtracks, or that
// computes with decimals of over 34 digits, holds for most rows, and still counts as the application's.
package mapping
