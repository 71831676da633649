package side

import (
	"cmp"
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Lane is a fixed slice of one stream's keys, on its way to the other side.
type Lane struct {
	Stream int `json:"stream"`
	Index  int `json:"index"`
}

// Cursor is how far a lane has been applied. The receiving side stores it.
type Cursor struct {
	Generation uint64   `json:"generation"`
	Position   Position `json:"position"`
	// Batches rises with every batch, empty ones too, so that a shard that has
	// gone back in time shows even while the stream is idle.
	Batches uint64 `json:"batches"`
	// Seen, if not 0, is a commit that may be past Position. The embedded rows that the lane has written depend on the live side as it was up to then.
	Seen uint64 `json:"seen,omitempty"`
	// Wide is the same for all the lanes of a part. Only a side that has several in one part, and a Placement with Quiet, need store it.
	Wide Wide `json:"wide,omitempty"`
}

// Behind reports whether c is an earlier value of a lane's cursor than d.
func (c Cursor) Behind(d Cursor) bool {
	return cmp.Or(cmp.Compare(c.Generation, d.Generation), cmp.Compare(c.Batches, d.Batches)) < 0 ||
		c.Position.Before(d.Position)
}

// Cursors holds the cursors of some lanes.
type Cursors map[Lane]Cursor

// Reach reports whether the lanes with indexes in [first, end) have passed high, under at least this generation.
func (c Cursors) Reach(first, end int, generation uint64, high Positions) bool {
	for stream, position := range high {
		for index := first; index < end; index++ {
			if cursor, ok := c[Lane{stream, index}]; !ok || cursor.Generation < generation || cursor.Position.Before(position) {
				return false
			}
		}
	}
	return true
}

// Batch moves one lane from one cursor to the next.
type Batch struct {
	Lane     Lane
	From, To Cursor
	// Changes are Puts and Deletes. A key appears once, unless its table has
	// EveryVersion: then its changes are applied one by one, in order.
	Changes []Change
	// Passed has all that the log gave between the cursors, with the versions that were folded away and the rows that were refused. See Recounter.
	Passed []Change
	// With has further lanes of the same shard that move in the same atomic step,
	// in the order of their indexes, which are above Lane's. Changes has theirs too.
	// Only lanes whose rows have collided are joined so, and those that widen a table.
	With []Move
	// Together says that every other lane of the stream in the same part is at To's position.
	Together bool
	// Notes are Lane's, and their pages go in the same step. Changes has the rows of their keys, but for the Keys here, which stay noted.
	// If a page is gone already, Apply fails with ErrCursorMoved.
	Notes []Notes
	// Divisible says that the caller can send less. A side that is short of room for the batch then fails with ErrTooLarge, and does not try again.
	Divisible bool
	// Taken, if set, may be called once before Apply returns, from any goroutine, and must not block. It says that the batch has
	// committed, though a failover could undo it until Apply succeeds. Reads and later batches then see it, and Apply does not send it again.
	Taken func()
}

// Moves lists all that the batch does to cursors.
func (b Batch) Moves() []Move { return append([]Move{{b.Lane, b.From, b.To}}, b.With...) }

// Move takes a lane from one cursor to the next.
type Move struct {
	Lane     Lane
	From, To Cursor
}

// Receiver takes replay.
type Receiver interface {
	// LaneOf returns the index of a key's lane, unless a Cursor's Wide moves it. It does no I/O. Rows that can
	// collide must be in one part, and share a lane where Placement.OneLane says so.
	LaneOf(t *record.Table, key record.Key) int

	// Cursors returns every cursor that a shard stores.
	Cursors(ctx context.Context, shard int) (Cursors, error)

	// SetCursors stores each cursor whose lane has none, or one of a lower
	// generation, and leaves the others. It works under any fence but Retired.
	SetCursors(ctx context.Context, shard int, cursors Cursors) error

	// Apply commits the changes and the cursor To in one atomic step, only if
	// the fence is Standby (else a *FencedError) and the stored cursor is From
	// (else ErrCursorMoved). Triggers and foreign keys do not run. If the side
	// cannot hold some rows, it changes nothing and names at least one of them
	// in a *RejectedError; values that only change hands within the batch do
	// not collide. All this holds for the lanes in With too. It also changes
	// nothing if it fails with ErrTooLarge, or with ErrBlocked, which says that
	// other lanes' batches are in the way, or the notes of a table that it would widen.
	//
	// While a table's gate is GateOpen, a Delete leaves a marker, and a partial
	// Put of a key that has neither row nor marker leaves a stub for Load to
	// complete. Otherwise a partial Put of a key with no row does nothing.
	Apply(ctx context.Context, batch Batch) error
}

// Vetter is a Receiver with rules that span lanes, such as foreign keys. Apply
// cannot enforce them, and notes the rows that may break one.
type Vetter interface {
	// Vet fails, naming a key, if the rows break a rule at a place in the stream
	// that all lanes have passed. On a Sealed side it is exact. It costs only
	// what has been noted since the last call, and Rehearse calls it.
	Vet(ctx context.Context) error
	// Orphans visits, always in the same order, every row over which Vet fails before the seal.
	Orphans(ctx context.Context, visit func(Orphan)) error
}

// Orphan is a row that breaks a Rule. Name is its key as JSON, and Key is nil if its table is not in the migration.
type Orphan struct {
	Table string
	Name  []byte
	Key   record.Key
	Rule  string
}

// GateStep is a stage of one table's copy on one shard.
type GateStep uint8

// The steps, in order. Their numbers are stored.
const (
	// GateWiped removes the table's rows, markers, stubs and unique indexes.
	// Replay goes on meanwhile, and a late wipe removes nothing. Until GateOpen, Apply may pass over the table's changes.
	GateWiped GateStep = iota + 1
	// GateOpen takes loads, and has replay leave markers.
	GateOpen
	// GateClosed refuses loads, those under way included.
	GateClosed
	// GateClean drops the markers, those of batches under way included, and
	// builds the table's indexes.
	GateClean
)

// Gate says whether a table on a shard takes loads. It only moves forward.
type Gate struct {
	Generation uint64   `json:"generation"`
	Step       GateStep `json:"step"`
}

// Compare orders two gates.
func (g Gate) Compare(h Gate) int {
	return cmp.Or(cmp.Compare(g.Generation, h.Generation), cmp.Compare(g.Step, h.Step))
}

// Load is rows of one table that all belong on one shard.
type Load struct {
	Shard      int
	Generation uint64
	// Round is that of a Pruner in which the rows were read.
	Round   uint64
	Table   *record.Table
	Entries []Entry
	// Moved, if set, may be called from any goroutine when some of the rows have been stored. It tells a slow load from a stuck one.
	Moved func()
}

// Loader is a side that can be a target: one that takes the copy. Its methods
// work only under a Standby fence.
type Loader interface {
	// MoveGates moves each table's gate to gate and does that step's work. It
	// skips a table whose gate is further on. GateWiped starts a generation;
	// any other step fails with ErrLostData unless the one before it was done.
	// ErrInvalid says that the shard does not have one of the tables in the migration.
	MoveGates(ctx context.Context, shard int, tables []*record.Table, gate Gate) error

	// Load stores each row whose key has no row and no marker, completes stubs
	// by column, and counts the rows that it discards. It fails with
	// ErrGateClosed if the gate is past (Generation, GateOpen), ErrLostData if
	// it is short of that, and a *RejectedError, having stored nothing, for rows
	// that the side cannot hold. After any other error, some rows may be stored.
	Load(ctx context.Context, load Load) (discarded int, err error)
}
