package side

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Span is what a side stores within a range of keys.
type Span struct {
	// Entries has one for each key that was asked for, and Others the further keys that hold anything.
	Entries []Entry
	Others  []record.Key
	// Crowded, if set, says that there were too many others to list, and nothing
	// else is set. It has ranges of the side's own, with all of the span but its end.
	Crowded []Range
}

// SpanReader is a side that can read all that it stores between two keys, which
// spares a sweep its second pass, over the standby's keys.
type SpanReader interface {
	// ReadsSpans reports whether it keeps a table in the order of a side with Layout.KeyBounds.
	ReadsSpans(t *record.Table) bool

	// Hashable returns those of some columns that its lookups can hash.
	Hashable(ctx context.Context, t *record.Table, columns []uint32) ([]uint32, error)

	// ReadSpan is Lookup, with no watermark, of a range of such a side. A key that
	// lies outside reads as absent. Whatever is stored, even under a foreign key,
	// is in one of the spans that cover a table.
	ReadSpan(ctx context.Context, request LookupRequest, bounds Range) (Span, error)
}
