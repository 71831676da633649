package e2e

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const wideRows = 600

// wideTable has a key of some type, the row's number, and a long value of each kind. Some rows have short ones, of each size up to past a hash's.
const wideTable = `
	CREATE TABLE wide_%[1]s (id %[1]s PRIMARY KEY, n bigint, body text, blob bytea, padded bpchar, bounded varchar(5000), at timestamptz);
	INSERT INTO wide_%[1]s SELECT g, g, v, convert_to(v, 'UTF8'), v || '  ', v, '2026-01-01 00:00:00.000123Z' FROM generate_series(1, %[2]d) g, LATERAL (
		SELECT CASE WHEN g <> 299 THEN left('é' || string_agg(md5(g || '.' || i), ''), CASE WHEN g BETWEEN 300 AND 370 THEN g - 300 ELSE 4000 END) END
		FROM generate_series(1, 125) i) AS long (v);`

// faultyCopy spoils the wide rows of some numbers as it loads them, and notes the rows that hashes prove.
type faultyCopy struct {
	*mongo.Side
	proven *sync.Map
}

func (s faultyCopy) Load(ctx context.Context, load side.Load) (int, error) {
	if load.Table.Name == "accounts" {
		return s.Side.Load(ctx, load)
	}
	entries := load.Entries
	load.Entries = nil
	for _, entry := range entries {
		values := slices.Clone(entry.Row).Values(nil, len(load.Table.Columns))
		switch body, blob, padded := &values[2], &values[3], &values[4]; values[1].Int() {
		case 101, 102, 103:
			continue
		case 201:
			body.Bytes[3000] = '!'
		case 202:
			blob.Bytes[len(blob.Bytes)-1]++
		case 203:
			padded.Bytes = bytes.TrimSpace(padded.Bytes)
		case 204:
			body.Bytes = fmt.Appendf(nil, "%X", sha256.Sum256(body.Bytes))
		case 205: // as a mapping would that kept only BSON's milliseconds
			values[6] = record.IntValue(values[6].Int() / 1000 * 1000)
		}
		load.Entries = append(load.Entries, side.Entry{Key: entry.Key, Row: record.NewRow(values...)})
	}
	return s.Side.Load(ctx, load)
}

func (s faultyCopy) note(request side.LookupRequest, stored []side.Entry) {
	for i, entry := range stored {
		if len(request.Hash) == 4 && len(entry.Row) < 300 && record.Matches(request.Expect[i], entry.Row) {
			s.proven.Store(request.Table.Name+string(entry.Key), true)
		}
	}
}

func (s faultyCopy) ReadSpan(ctx context.Context, request side.LookupRequest, bounds side.Range) (side.Span, error) {
	span, err := s.Side.ReadSpan(ctx, request, bounds)
	s.note(request, span.Entries)
	return span, err
}

func (s faultyCopy) Lookup(ctx context.Context, request side.LookupRequest) ([]side.Entry, side.Positions, error) {
	entries, high, err := s.Side.Lookup(ctx, request)
	s.note(request, entries)
	return entries, high, err
}

// Gather goes through Lookup, which notes what is proven.
func (s faultyCopy) Gather(ctx context.Context, requests []side.LookupRequest) ([]side.Entry, side.Positions, error) {
	return side.LookupEach(ctx, s, requests)
}

func TestHashesShowASkippedRangeAChangedByteAndALossyMapping(t *testing.T) {
	r, pg := startDatabases(t, "", "--workers", "0")
	pg.MustExec(t, pgtest.App, fmt.Sprintf(wideTable, "bigint", wideRows)+fmt.Sprintf(wideTable, "text", wideRows))
	var proven sync.Map
	r.runWorkerOn(func(opened side.Side) side.Side {
		if s, ok := opened.Store.(*mongo.Side); ok {
			return side.Of(faultyCopy{s, &proven})
		}
		return opened
	})
	want := mismatches{}
	for kind, numbers := range map[plan.MismatchKind][]int{plan.Missing: {101, 102, 103}, plan.Different: {201, 202, 203, 204, 205}} {
		for _, n := range numbers {
			want[fmt.Sprintf("[%d]", n)], want[fmt.Sprintf(`["%d"]`, n)] = kind, kind
		}
	}
	r.awaitDrift(want)
	othersProven := func() bool {
		count := 0
		for range proven.Range {
			count++
		}
		return count == 2*wideRows-len(want)
	}
	clitest.Eventually(t, "every other row to be proven by its hashes, which takes MongoDB 8.3", othersProven)

	r.Must("repair")
	switchOver(t, r.Cluster, "cutover")
	sides := openSides(t, r.Cluster)
	table := sides.Table("wide_bigint")
	keys := []record.Key{keyOf(table, 7)}
	stored, _, err := sides.Source.Lookup(t.Context(), side.LookupRequest{Table: table, Keys: keys})
	check(t, err)
	stored[0].Row.Values(nil, 3)[2].Bytes[3000] = '!'
	changeStandby(t, r.Cluster, table.Name, keys, side.Change{Kind: side.Put, Row: stored[0].Row})
	proven.Clear()
	want = mismatches{"[7]": plan.Different}
	r.awaitDrift(want)
	clitest.Eventually(t, "the scrub to prove every other row by its hashes", othersProven)
}
