package sidetest

import (
	"crypto/md5"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var readPromises = []promise{
	{"SplitCoversEveryKeyOnce", splitCoversEveryKey},
	{"SplitOfAnEmptyTableCoversLaterKeys", splitOfEmptyTable},
	{"ScanKeepsNearMaxBytes", scanKeepsNearMaxBytes},
	{"ScanCrossesAnEmptyStretch", scanCrossesEmptyStretch},
	{"ScanMeetsEachKeyOnceUnderWrites", scanUnderWrites},
	{"KeysOnlyGivesEmptyRows", keysOnly},
	{"LookupReturnsWhatIsStoredWhateverIsExpected", lookupIgnoresExpect},
	{"ScrubReportsDamageUntilMended", scrubReportsDamage},
	{"ScrubOfKeysFindsTheirDamageAndReadsLittleElse", scrubOfKeys},
}

// chunks scans a range and calls each for every chunk.
func (e *env) chunks(request side.ScanRequest, each func(side.Chunk)) {
	e.Helper()
	e.ok(e.side.Settle(e.ctx))
	for {
		chunk, err := e.side.Scan(e.ctx, request)
		e.ok(err)
		each(chunk)
		if chunk.Last {
			return
		}
		request.Range = chunk.Rest
	}
}

// collect adds a chunk's rows to seen, which must not have them.
func (e *env) collect(chunk side.Chunk, seen content) {
	e.Helper()
	for _, entry := range chunk.Entries {
		e.require(entry.Row != nil, "Scan gave key %q with no row: %s", entry.Key, entry.Problem)
		e.require(seen[string(entry.Key)] == nil, "key %q is in two chunks", entry.Key)
		seen.set(entry.Key, entry.Row)
	}
}

func (e *env) scan(request side.ScanRequest, seen content) content {
	e.Helper()
	e.chunks(request, func(chunk side.Chunk) { e.collect(chunk, seen) })
	return seen
}

func (e *env) scanRanges(t *record.Table, ranges []side.Range) content {
	e.Helper()
	seen := content{}
	for _, r := range ranges {
		e.scan(side.ScanRequest{Table: t, Range: r, MaxBytes: 2 << 10}, seen)
	}
	return seen
}

func (e *env) split(t *record.Table, r side.Range, n int) []side.Range {
	e.Helper()
	ranges, err := e.side.Split(e.ctx, t, r, n)
	e.ok(err)
	e.require(len(ranges) > 0, "Split gave no range")
	return ranges
}

func (e *env) lookup(request side.LookupRequest) []side.Entry {
	e.Helper()
	entries, _, err := e.side.Lookup(e.ctx, request)
	e.ok(err)
	e.require(len(entries) == len(request.Keys), "got %d entries for %d keys", len(entries), len(request.Keys))
	for i, entry := range entries {
		e.require(slices.Equal(entry.Key, request.Keys[i]), "entry %d has key %q, want %q", i, entry.Key, request.Keys[i])
	}
	return entries
}

func (e *env) entry(id int64) side.Entry {
	e.Helper()
	return e.lookup(side.LookupRequest{Table: e.table, Keys: []record.Key{e.key(id)}})[0]
}

// keyPart returns the i-th of many distinct values, spread over a type's range.
func keyPart(typ record.Type, i int) record.Value {
	switch typ {
	case record.Text:
		prefixes := []string{"b", "Q", "é", "_", "$", "a.", "'", "\\", " ", "😀"}
		if i == 0 {
			return record.TextValue("")
		}
		return record.TextValue(fmt.Sprint(prefixes[i%len(prefixes)], i))
	case record.UUID:
		sum := md5.Sum(fmt.Append(nil, i))
		return record.ValueOf(sum[:])
	default:
		n := int64(i)
		return record.IntValue([]int64{math.MinInt64 + n, -n, n, math.MaxInt64 - n + 3}[i%4])
	}
}

// keyed returns a table whose key has these types. The key's columns come last
// and in reverse, so that key order and column order differ.
func keyed(name string, types ...record.Type) *record.Table {
	t := &record.Table{Name: name, Columns: []record.Column{{Name: "n", Type: record.Int64}}}
	for i, typ := range slices.Backward(types) {
		t.Columns = append(t.Columns, record.Column{Name: fmt.Sprint("k", i), Type: typ})
		t.Key = append(t.Key, len(types)-len(t.Key))
	}
	return t
}

// keyedRows returns rows from..to-1. A composite key's first part repeats.
func keyedRows(t *record.Table, from, to int) []record.Row {
	var rows []record.Row
	for i := from; i < to; i++ {
		row := record.NewRow(record.IntValue(int64(i)), keyPart(t.Columns[1].Type, i))
		for _, column := range t.Columns[2:] {
			row = row.Append(keyPart(column.Type, i%7))
		}
		rows = append(rows, row)
	}
	return rows
}

func splitCoversEveryKey(e *env) {
	e.live(keyed("by_int", record.Int64), keyed("by_pair", record.Text, record.Int64),
		keyed("by_text", record.Text), keyed("by_uuid", record.UUID))
	other := e.reopen()
	for _, t := range e.tables {
		e.fill(t, keyedRows(t, 100, 300))
		ranges := e.split(t, side.Range{}, 4)
		ranges = append(ranges[1:], e.split(t, ranges[0], 3)...)
		e.fill(t, keyedRows(t, 0, 100))
		want := contentOf(t, keyedRows(t, 0, 300)...)
		e.wantSame("the ranges of "+t.Name, other.scanRanges(t, ranges), want)
		e.wantContent(t, want)
	}
	sizes, err := e.side.Sizes(e.ctx)
	e.ok(err)
	e.require(len(sizes) == len(e.tables), "got %d sizes for %d tables", len(sizes), len(e.tables))
}

func splitOfEmptyTable(e *env) {
	e.live()
	ranges, rows := e.split(e.table, side.Range{}, 4), manyAccounts(50, 8)
	e.wantSame("an empty table", e.scanRanges(e.table, ranges), content{})
	e.fill(e.table, rows)
	e.wantSame("the ranges", e.scanRanges(e.table, ranges), contentOf(e.table, rows...))
}

func scanKeepsNearMaxBytes(e *env) {
	const maxBytes = 32 << 10
	e.live()
	rows := manyAccounts(600, 1<<10)
	e.fill(e.table, rows)
	seen := content{}
	var rest []side.Range
	e.chunks(side.ScanRequest{Table: e.table, MaxBytes: maxBytes}, func(chunk side.Chunk) {
		e.require(len(chunk.Entries)<<10 <= 4*maxBytes, "a chunk of about 32 KiB has %d rows of 1 KiB", len(chunk.Entries))
		if rest == nil {
			e.collect(chunk, seen)
			rest = e.split(e.table, chunk.Rest, 3)
		}
	})
	for _, r := range rest {
		e.scan(side.ScanRequest{Table: e.table, Range: r, MaxBytes: maxBytes}, seen)
	}
	e.wantSame("a chunk and its split remainder", seen, contentOf(e.table, rows...))
}

func scanCrossesEmptyStretch(e *env) {
	e.live()
	rows := manyAccounts(300, 200)
	e.fill(e.table, rows)
	deletes := make([]side.Txn, e.layout.Shards)
	for id := int64(3); id < 299; id++ {
		shard := e.shardOf(e.table, e.key(id))
		deletes[shard] = append(deletes[shard], e.keyOp(record.Delete, id))
	}
	for _, txn := range deletes {
		e.execute(txn...)
	}
	got := e.scan(side.ScanRequest{Table: e.table, MaxBytes: 1}, content{})
	e.wantSame("chunks of one byte", got, contentOf(e.table, rows[0], rows[1], rows[298], rows[299]))
}

func scanUnderWrites(e *env) {
	e.live()
	e.fill(e.table, manyAccounts(60, 500))
	seen, rewrites := content{}, 0
	e.chunks(side.ScanRequest{Table: e.table, MaxBytes: 8 << 10}, func(chunk side.Chunk) {
		e.collect(chunk, seen)
		if rewrites++; rewrites <= 3 {
			e.fill(e.table, manyAccounts(60, 500+100*rewrites))
		}
	})
	e.require(len(seen) == 60, "the scan met %d of 60 keys", len(seen))
}

func keysOnly(e *env) {
	e.live()
	e.fill(e.table, manyAccounts(20, 100))
	seen := e.scan(side.ScanRequest{Table: e.table, MaxBytes: 1 << 20, KeysOnly: true}, content{})
	e.require(len(seen) == 20, "the scan met %d of 20 keys", len(seen))
	for id := range int64(20) {
		row := seen[string(e.key(id+1))]
		e.require(row != nil && len(row) == 0, "Scan gave row %q for key %d, want an empty one", row, id+1)
	}
	entries := e.lookup(side.LookupRequest{Table: e.table, Keys: []record.Key{e.key(99), e.key(1)}, KeysOnly: true})
	e.require(!entries[0].Exists(), "an absent key exists")
	e.require(entries[1].Row != nil && len(entries[1].Row) == 0, "Lookup gave row %q, want an empty one", entries[1].Row)
}

func lookupIgnoresExpect(e *env) {
	e.live()
	nullNote := record.NewRow(record.IntValue(2), record.IntValue(2), record.Value{})
	stored := []record.Row{account(3, 3, ""), nil, account(1, 1, "a"), nullNote}
	e.fill(e.table, []record.Row{stored[0], stored[2], stored[3]})
	wrong := []record.Row{account(3, 4, ""), account(9, 9, "absent"), account(1, 1, "A"), account(2, 2, "")}
	for _, expect := range [][]record.Row{nil, stored, wrong, make([]record.Row, 4)} {
		keys := []record.Key{e.key(3), e.key(9), e.key(1), e.key(2)}
		for i, entry := range e.lookup(side.LookupRequest{Table: e.table, Keys: keys, Expect: expect}) {
			e.wantRow("Lookup", entry.Row, stored[i])
			e.require(entry.Problem == "", "Lookup gave a problem: %s", entry.Problem)
		}
	}
	_, _, err := e.side.Lookup(e.ctx, side.LookupRequest{Table: e.table, Keys: []record.Key{e.key(3), e.key(1)}, Room: side.NewRoom(len(stored[0]))})
	e.require(errors.Is(err, side.ErrNoRoom), "a lookup with no room for its rows gave %v", err)
}
