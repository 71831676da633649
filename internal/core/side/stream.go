package side

import (
	"cmp"
	"context"
	"math"
	"strconv"
	"unsafe"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Position is a place in one stream. The core only compares positions. A
// change has the same position however often and in whichever slice it is read.
type Position struct {
	// Commit rises with commit order: a log index, an LSN or a cluster time.
	Commit uint64 `json:"commit"`
	// Index orders the changes that share a Commit.
	Index uint32 `json:"index"`
}

// EndOf returns the position after every change of a commit.
func EndOf(commit uint64) Position { return Position{Commit: commit, Index: math.MaxUint32} }

// Compare orders two positions of one stream.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Commit, q.Commit), cmp.Compare(p.Index, q.Index))
}

// Before reports whether p comes before q.
func (p Position) Before(q Position) bool { return p.Compare(q) < 0 }

// Later returns whichever position comes last.
func Later(p, q Position) Position {
	if p.Before(q) {
		return q
	}
	return p
}

// Earlier returns whichever position comes first.
func Earlier(p, q Position) Position {
	if p.Before(q) {
		return p
	}
	return q
}

func (p Position) String() string {
	text := strconv.AppendUint(make([]byte, 0, 32), p.Commit, 10)
	if p != EndOf(p.Commit) {
		text = strconv.AppendUint(append(text, '.'), uint64(p.Index), 10)
	}
	return string(text)
}

// Positions holds a position for some of a side's streams.
type Positions map[int]Position

// Raise moves each stream up to its position in q, if that is later.
func (p Positions) Raise(q Positions) {
	for stream, position := range q {
		p[stream] = Later(p[stream], position)
	}
}

// Reach reports whether each stream of goal is at or past its position there.
func (p Positions) Reach(goal Positions) bool {
	for stream, position := range goal {
		if p[stream].Before(position) {
			return false
		}
	}
	return true
}

// ChangeKind is what a change did.
type ChangeKind uint8

// The kinds of change. A change of key is a Delete and then a Put of a whole row.
const (
	Put      ChangeKind = iota // Key now holds Row, which may be partial
	Delete                     // Key now holds nothing
	Unfit                      // Key now holds something that no row can; Problem says why
	Truncate                   // the table was emptied or dropped
	Reshape                    // the table no longer has the shape in Config.Tables; Problem says how
)

// Change is one entry of a stream. Truncate and Reshape have no Key, and appear
// in every slice. A Reshape stands in for each change that could not be decoded.
// A row logged before columns were appended to its table has null in them.
type Change struct {
	Kind ChangeKind
	// Anew marks a Put into which a Delete of its key was folded: nothing of the old row is left.
	Anew bool
	// Existed says that the key had a row before the change, if the log tells. An Auditor notes a Miss if it finds none.
	Existed bool
	// Inserted says that it had none, if the log tells. A target's log must, and a source's saves MongoDB a search.
	Inserted bool
	// Repair says that a comparison has brought the change, and not the log.
	Repair bool
	// Reread says that the log lacked part of the change, which was taken from the table as it was later. Another reading may differ.
	Reread   bool
	Table    *record.Table // one of Config.Tables
	Key      record.Key
	Row      record.Row
	Position Position
	// Stamp, unless 0, tells the commit from one that has its position in another history of the store.
	Stamp   uint64
	Problem string
	// Stored is the JSON of what an Unfit change or a Reshape wrote, if the log has that.
	Stored string
	// Child, if the log has it, is the change to an embedded table that this one stands for. Its Delete has a Row, with the key and the link.
	// A Put with a Child is a mark: see record.Embedding. It has no Key if the row's root is gone, and is then only for the record of foreign writes.
	Child *Change
	// Order and Txn are set if the log was asked for stamps. Txn is the same for all of a transaction's
	// changes, in every stream and every reading. It is 0 for a write that was made on its own.
	Order Stamp
	Txn   uint64
}

// changeOverheadBytes is about what a change takes in memory beside its key and row.
const changeOverheadBytes = 128

// Bytes is about how much memory the change holds.
func (c *Change) Bytes() int {
	bytes := changeOverheadBytes + len(c.Key) + len(c.Row) + len(c.Stored)
	if c.Child != nil {
		bytes += changeOverheadBytes + len(c.Child.Row)
	}
	return bytes
}

// fieldBytes is about what even a null takes in a document, with its name.
const fieldBytes = 32

// Weight is Bytes, or about the size of the change's document where that is more, as for a row of many nulls.
func (c *Change) Weight() int {
	if c.Row == nil {
		return c.Bytes()
	}
	return max(c.Bytes(), fieldBytes*len(c.Table.Columns))
}

// RowID names a row of a table, as a map key.
type RowID struct {
	Table *record.Table
	key   string
}

// IDOf returns a row's id. It shares the key's bytes, which never change.
func IDOf(t *record.Table, key record.Key) RowID {
	return RowID{Table: t, key: unsafe.String(unsafe.SliceData(key), len(key))}
}

// Slice is the keys whose record.PartOf(slot, Of) is Part. The zero Slice is all keys.
type Slice struct{ Part, Of int }

// Has reports whether the slice holds a slot.
func (s Slice) Has(slot int) bool { return s.Of == 0 || record.PartOf(slot, s.Of) == s.Part }

// LogRequest opens a stream.
type LogRequest struct {
	Stream int
	// After is the position that the first change follows.
	After Position
	// Slice is set only on a side whose layout is Sliced.
	Slice Slice
	// Farthest, if set, returns the latest position that any lane has applied. A
	// side that has failed over calls it, to learn whether it lost what was read.
	Farthest func(context.Context) (Position, error)
	// Replayed, if set, waits until the standby has the changes through a position that the log has given. It returns what some keys hold there,
	// each with the position of its lane, or nothing while their table is being copied. A target calls it for versions that it no longer has.
	Replayed func(ctx context.Context, through Position, request LookupRequest) ([]Entry, []Position, error)
	// Lull, if set, says when a log that polls may do so less often.
	Lull *Lull
	// Stamps is set only on a side whose layout is Stamped.
	Stamps *Stamping
}

// LogBatch is the next part of a stream. The reader may keep it.
type LogBatch struct {
	// Changes are in order, and a few megabytes at most, so a large
	// transaction comes in several batches.
	Changes []Change
	// Through is a position up to which nothing more will come. It never falls.
	Through Position
	// Urgent says that the batch reaches a fence record, which a switch awaits.
	Urgent bool
	// Seen, if not 0, is a commit that may be past Through. The changes depend on the side as it was up to then.
	Seen uint64
	// Parents has the keys that may hold no row though rows are embedded under them, after these changes: see Auditor.MissingParents.
	Parents []Rejection
	// Horizon, if it is not 0, says that the stream has no change after Through with a stamp up to it.
	// A log that was asked for stamps soon gives one past every stamp so far, of any stream.
	Horizon Stamp
}

// Log reads one stream. It returns the committed changes to Config.Tables, and
// leaves out those that Tidemark made through Receiver and Loader.
type Log interface {
	// Next waits until there are changes, or Through or the horizon can rise. One goroutine
	// calls it. After an error the log is of no further use.
	Next(ctx context.Context) (LogBatch, error)
	// Release says that no reader of the migration needs the stream up to and
	// including p. It does not block, and may be called during Next.
	Release(p Position)
	Close()
}

// Skipper is a side with one stream, whose logs may leave out a change that a
// later change of its key overtakes. Between the two, a reader has an older
// version than the side had. Two readers may leave out different changes.
type Skipper interface {
	// SkippedFor returns a position at or after each of those later changes, for all that
	// the logs have left out so far. If skips is false, they never leave one out.
	SkippedFor() (p Position, skips bool)
}

// Streamer reads a side's logs.
type Streamer interface {
	// OpenLog never starts later than asked: it, or Next, fails with
	// ErrHistoryLost or ErrAhead. Where a stream takes one reader at a time, the
	// newest takes over.
	OpenLog(ctx context.Context, request LogRequest) (Log, error)

	// Head returns a position at or after every commit acknowledged so far, and
	// before every later one. An open log soon reaches it, even on an idle
	// side. It is called several times a second.
	Head(ctx context.Context, stream int) (Position, error)

	// RenewLog makes a stream that failed with ErrHistoryLost readable again
	// from the next Head on, for tables that have joined since a backup too.
	// It does no harm to a stream that is whole.
	RenewLog(ctx context.Context, stream int) error

	// DropLog stops keeping a stream up to its present head, whoever reads it.
	// Reading on may then fail with ErrHistoryLost.
	DropLog(ctx context.Context, stream int) error
}
