package rowstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
	"github.com/tidemark/tidemark/internal/engine/rowstore/layout"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

const (
	// requestBytes of transactions end a request to the primary.
	requestBytes = 4 << 20
	// readTimeout bounds a read whose storage group is silent.
	readTimeout = 4 * time.Second
	// viewTries is how often a read takes a new position when a storage node
	// has moved too far past the last.
	viewTries = 3
	// A client's reads ask for a position at most once in statusGapPerGroup times the
	// number of groups, since a larger store has more clients and the same one primary.
	statusGapPerGroup = 40 * time.Microsecond
)

// execution is one call of Execute. It names transactions by their place in txns.
type execution struct {
	store        *Store
	knownAttempt uint64
	prompt       bool
	room         *side.Room
	txns         []side.Txn
	outcomes     []side.Outcome
	// tables has, for each transaction, the stored table of each op.
	tables [][]*layout.Table
}

// Groups returns the number of storage groups.
func (s *Store) Groups() int { return len(s.storage) }

// GroupOf goes by the tables that the store has heard of.
func (s *Store) GroupOf(txn side.Txn) (group int, ok bool) {
	c := s.catalog.Load()
	for i, op := range txn {
		t := c.byName[op.Table.Name]
		if t == nil || i > 0 && t.GroupOf(op.Key) != group {
			return 0, false
		}
		group = t.GroupOf(op.Key)
	}
	return group, true
}

// Execute sends the transactions that write to the primary, and reads the
// others from the storage nodes.
func (s *Store) Execute(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome {
	return (&execution{store: s, knownAttempt: knownAttempt, txns: txns}).run(ctx)
}

// ExecutePromptly waits wire.PromptTimeout for the rows that writes need.
func (s *Store) ExecutePromptly(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome {
	return (&execution{store: s, knownAttempt: knownAttempt, txns: txns, prompt: true}).run(ctx)
}

func (e *execution) run(ctx context.Context) []side.Outcome {
	txns := e.txns
	e.room = side.RoomFor(ctx)
	e.outcomes, e.tables = make([]side.Outcome, len(txns)), make([][]*layout.Table, len(txns))
	var reads, writes []int
	tables := make([]*layout.Table, 0, len(txns))
	for i, txn := range txns {
		tables = slices.Grow(tables, len(txn))
		e.tables[i], tables = tables[:len(txn)], tables[len(txn):len(txn)]
		switch e.outcomes[i].Err = e.resolve(ctx, i); {
		case e.outcomes[i].Err != nil:
		case txn.Writes():
			writes = append(writes, i)
		default:
			reads = append(reads, i)
		}
	}
	var reading sync.WaitGroup
	if len(writes) == 0 {
		e.read(ctx, reads)
	} else if len(reads) > 0 {
		reading.Go(func() { e.read(ctx, reads) })
	}
	for len(writes) > 0 {
		writes = e.write(ctx, writes)
	}
	reading.Wait()
	return e.outcomes
}

func (e *execution) resolve(ctx context.Context, i int) (err error) {
	txn := e.txns[i]
	for j, op := range txn {
		if e.tables[i][j], err = e.store.stored(ctx, op.Table); errors.Is(err, side.ErrInvalid) {
			return err
		} else if err != nil {
			return wire.Unavailable(err)
		}
		if op.Kind > record.Expect {
			return fmt.Errorf("%w: there is no operation %d", side.ErrInvalid, op.Kind)
		}
	}
	if packedBytes(txn) > wire.MaxTxnBytes {
		return wire.ErrTxnSize
	}
	return nil
}

func packedBytes(txn side.Txn) (size int) {
	for _, op := range txn {
		size += wire.PackedBytes(op.Key, op.Row)
	}
	return size
}

func (e *execution) fail(which []int, err error) {
	for _, i := range which {
		e.outcomes[i] = side.Outcome{Err: err}
	}
}

// write sends one request's worth of transactions, and returns the rest.
func (e *execution) write(ctx context.Context, which []int) (rest []int) {
	size, count := 0, 0
	for ; count < len(which) && size < requestBytes; count++ {
		size += packedBytes(e.txns[which[count]])
	}
	request := &rowpb.ExecuteRequest{KnownAttempt: e.knownAttempt, Prompt: e.prompt, RoomBytes: int64(max(e.room.Left(), 1))}
	if which, rest = e.prefetch(ctx, which[:count], request), which[count:]; len(which) == 0 {
		return rest
	}
	packed := make(wire.Changes, 0, size)
	for _, i := range which {
		first := wire.First
		for j, op := range e.txns[i] {
			packed, first = packed.Append(first|wire.Flags(op.Kind), e.tables[i][j].ID, op.Key, op.Row), 0
		}
	}
	request.Txns = packed
	reply, err := e.store.primary.Execute(ctx, request)
	if at := reply.GetFetchAt(); at != nil && len(e.store.storage) >= prefetchGroups {
		e.store.fetchAt.Store(at)
	}
	if _, unsent := errors.AsType[*raftlog.NotLeaderError](err); unsent {
		err = wire.Unavailable(err)
	}
	if err == nil {
		_ = e.room.Take(min(len(reply.Outcomes), e.room.Left())) // The primary has kept within it.
		err = e.takeOutcomes(which, reply)
	}
	if err != nil {
		e.fail(which, err)
	}
	return rest
}

func (e *execution) takeOutcomes(which []int, reply *rowpb.ExecuteReply) (err error) {
	const positionBytes = 12
	packed := record.Pack(reply.Outcomes)
	for place, i := range which {
		outcome := &e.outcomes[i]
		if outcome.Err = wire.Cause(reply.Refused[uint32(place)]); outcome.Err != nil {
			continue
		}
		if len(packed) < positionBytes {
			return record.ErrMalformed
		}
		outcome.Position = side.Position{Commit: binary.BigEndian.Uint64(packed), Index: binary.BigEndian.Uint32(packed[8:])}
		outcome.Rows, packed = make([]record.Row, len(e.txns[i])), packed[positionBytes:]
		for j, op := range e.txns[i] {
			if op.Kind != record.Get && len(e.store.storage) >= prefetchGroups {
				e.store.written.note(e.tables[i][j], op.Key, outcome.Position.Commit)
			}
			if wire.ReturnsRow(op.Kind) {
				outcome.Rows[j], packed, err = packed.Next()
			} else {
				outcome.Rows[j], err = op.Apply(nil)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *execution) read(ctx context.Context, which []int) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for try := 0; try < viewTries && len(which) > 0; try++ {
		which = e.readOnce(ctx, which)
	}
}

// readOnce reads at one position of the primary, under the fence at that
// position. If a transaction has several keys, every storage node answers as of
// exactly that position. It returns the transactions that are worth another try.
func (e *execution) readOnce(ctx context.Context, which []int) (again []int) {
	status, c, err := e.store.current(ctx, e.store.readStatus)
	if err != nil {
		e.fail(which, wire.Unavailable(err))
		return nil
	}
	get, fence := wire.Get{View: &rowpb.View{At: status.Head}, Quick: true, Room: e.room}, wire.ToFence(status.Fence)
	get.Grow(len(which))
	admitted := make([]int, 0, len(which))
	for _, i := range which {
		if e.outcomes[i].Err = e.admitRead(c, fence, i); e.outcomes[i].Err != nil {
			continue
		}
		for j, op := range e.txns[i] {
			get.Add(e.tables[i][j], op.Key)
		}
		get.View.Exact, admitted = get.View.Exact || len(e.txns[i]) > 1, append(admitted, i)
	}
	got, start := get.Run(ctx, e.store.storage), 0
	for _, i := range admitted {
		end := start + len(e.txns[i])
		e.outcomes[i] = side.Outcome{Rows: got.Rows[start:end:end], Position: side.EndOf(max(got.High, status.Head.GetIndex()))}
		for ; start < end; start++ {
			if err := got.RefusalAt(start); err != nil {
				e.outcomes[i] = side.Outcome{Err: err}
			}
		}
		if errors.Is(e.outcomes[i].Err, wire.ErrViewGone) {
			again = append(again, i)
		}
	}
	return again
}

func (e *execution) admitRead(c *catalog, fence side.Fence, i int) error {
	for j, op := range e.txns[i] {
		t := e.tables[i][j]
		if err := c.guard.Check(t.ID, fence, false, e.knownAttempt); err != nil {
			return err
		}
		if err := t.CheckOp(record.Get, op.Key, nil); err != nil {
			return fmt.Errorf("%w: %w", side.ErrInvalid, err)
		}
	}
	return nil
}
