package verify

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
)

// lookupKeys bounds a lookup of rows whose size is not known.
const lookupKeys = 64

// belief is what a key should hold. Its row may be partial.
type belief struct {
	table *record.Table
	side.Entry
}

// then returns the belief after a later one about the same key.
func (b belief) then(later belief) belief {
	if later.Row.Partial() && b.Problem != "" {
		return b
	}
	later.Row = record.Merge(b.Row, later.Row)
	return later
}

func beliefOf(change *side.Change) belief {
	return belief{table: change.Table, Entry: side.Entry{Key: change.Key, Row: change.Row, Problem: change.Problem}}
}

func (b belief) id() side.RowID { return side.IDOf(b.table, b.Key) }

// predatesNotNull reports whether what is stored is no row only for a null that this version has too, or leaves as it was.
// The plan takes up a NOT NULL at once, while replay may still have versions from before the column was filled in.
func (b belief) predatesNotNull(stored side.Entry) bool {
	if b.Row == nil || !stored.Null {
		return false
	}
	for i, v := range b.Row.Values(nil, len(b.table.Columns)) {
		if b.table.Columns[i].NotNull && v.State != record.Present {
			return true
		}
	}
	return false
}

// mismatch compares what the standby stores with what it should.
func (c Checker) mismatch(want belief, stored side.Entry) plan.MismatchKind {
	switch {
	case !want.Vanished && want.Problem == "" && stored.Problem == "" && (want.table.Matches(want.Row, stored.Row) || want.table.Matches(c.written(want), stored.Row)):
		return plan.Equal
	case !stored.Exists():
		return plan.Missing
	case !want.Exists():
		return plan.Extra
	}
	return plan.Different
}

// written returns the part of a row that replay writes. A source computes its
// generated columns itself, whatever the document says.
func (c Checker) written(b belief) record.Row {
	if c.Direction.Standby.As.Loader != nil || b.Row == nil {
		return b.Row
	}
	return without(b, func(column record.Column) bool { return column.Generated })
}

// without returns a row that matches whatever is stored in some columns.
func without(b belief, ignored func(record.Column) bool) record.Row {
	values := b.Row.Values(nil, len(b.table.Columns))
	for i, column := range b.table.Columns {
		if ignored(column) {
			values[i] = record.Value{State: record.Unchanged}
		}
	}
	return record.NewRow(values...)
}

// Checker reads the two sides and compares them.
type Checker struct {
	Direction plan.Direction
	Accuse    plan.Accuser
	// Convict makes wrong versions durable. It fills in their side and time.
	Convict func(context.Context, []plan.WrongVersion) error
	// Only limits the repairs that it asks for.
	Only plan.Columns
	// Bytes counts what has been read back.
	Bytes *atomic.Int64
	// Outlast is the feed's, for a follower.
	Outlast replay.Outlaster
	// own says that the beliefs are of what replay has applied, and
	// glance has reads only clear beliefs: see side.LookupRequest.
	own, glance bool
	// sample and asOf spare reads of the standby a watermark and a wait, in the same way.
	sample bool
	asOf   side.Positions
	// hashed lists the columns that the beliefs have hashed.
	hashed []uint32
	// sizes has, by table, the size of the largest row lately read for a partial one. Only a follower has those.
	sizes *sync.Map
}

// read looks up the beliefs' keys, at most limit at a time, and returns what a
// side stores for each and the latest high watermarks. Several keys may fail with side.ErrNoRoom.
func (c Checker) read(ctx context.Context, from side.Side, beliefs []belief, limit int) ([]side.Entry, side.Positions, error) {
	byTable := map[*record.Table][]int{}
	expected := 0
	for i := range beliefs {
		byTable[beliefs[i].table] = append(byTable[beliefs[i].table], i)
		expected += len(beliefs[i].Row)
	}
	var room *side.Room
	if len(beliefs) > 1 {
		room = side.NewRoom(readBytes + 2*expected)
	}
	var requests []side.LookupRequest
	var places []int
	for table, all := range byTable {
		for indexes := range slices.Chunk(all, limit) {
			requests = append(requests, c.lookupOf(table, beliefs, indexes, room))
		}
		places = append(places, all...)
	}
	stored := make([]side.Entry, len(beliefs))
	if len(beliefs) == 0 {
		return stored, side.Positions{}, nil
	}
	var entries []side.Entry
	var highs side.Positions
	err := c.Outlast.Do(ctx, func(ctx context.Context) (err error) {
		entries, highs, err = side.LookupAll(ctx, from, requests)
		return err
	})
	if err != nil {
		return stored, nil, err
	}
	bytes := 0
	for j, entry := range entries {
		stored[places[j]] = entry
		bytes += len(entry.Row)
	}
	c.Bytes.Add(int64(bytes))
	return stored, highs, nil
}

func (c Checker) lookupOf(table *record.Table, beliefs []belief, indexes []int, room *side.Room) side.LookupRequest {
	request := side.LookupRequest{Table: table, Keys: make([]record.Key, len(indexes)), Expect: make([]record.Row, len(indexes)), Glance: c.glance, Sample: c.sample, AsOf: c.asOf, Room: room, Hash: c.hashed, Own: c.own && c.sample}
	for j, i := range indexes {
		request.Keys[j] = beliefs[i].Key
		if !beliefs[i].Row.Partial() {
			request.Expect[j] = beliefs[i].Row
		}
	}
	return request
}

// lookupLimit is how many of the beliefs' keys one lookup may ask for.
func lookupLimit(beliefs []belief) int {
	if slices.ContainsFunc(beliefs, func(b belief) bool { return b.Row.Partial() }) {
		return lookupKeys
	}
	return len(beliefs) + 1
}

// doubt returns the beliefs that the standby does not bear out.
func (c Checker) doubt(ctx context.Context, beliefs []belief) ([]belief, error) {
	c.sample = true
	beliefs, err := c.clearPartial(ctx, beliefs)
	if err != nil {
		return nil, err
	}
	doubted, beliefs, err := c.doubtPartial(ctx, beliefs)
	if err != nil {
		return nil, err
	}
	if err := c.readEach(ctx, c.Direction.Standby, beliefs, len(beliefs)+1, func(i int, stored side.Entry) {
		if c.mismatch(beliefs[i], stored) != plan.Equal {
			doubted = append(doubted, beliefs[i])
		}
	}); err != nil {
		return nil, err
	}
	return doubted, nil
}

// reread replaces each belief with what the live side now stores.
func (c Checker) reread(ctx context.Context, beliefs []belief, limit int) (side.Positions, error) {
	for i := range beliefs {
		beliefs[i].Row = nil
	}
	c.Outlast = nil // It is for the standby's failures.
	stored, high, err := c.read(ctx, c.Direction.Live, beliefs, limit)
	for i := range beliefs {
		beliefs[i].Row, beliefs[i].Problem, beliefs[i].Vanished = stored[i].Row, stored[i].Problem, stored[i].Vanished
	}
	return high, err
}

func (c Checker) accuse(ctx context.Context, beliefs []belief, repair bool) error {
	if len(beliefs) == 0 {
		return nil
	}
	suspects := make([]plan.Suspect, len(beliefs))
	for i, b := range beliefs {
		suspects[i] = plan.Suspect{Table: b.table.Name, Key: b.Key, Repair: repair, Only: c.Only}
	}
	return c.Accuse(ctx, suspects)
}
