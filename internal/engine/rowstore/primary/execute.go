package primary

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
	"github.com/tidemark/tidemark/internal/engine/rowstore/layout"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

const (
	fetchTimeout = 4 * time.Second
	// maxResultBytes bounds the room of a call, so that its reply fits a message.
	maxResultBytes = 64 << 20
)

var (
	errMiss = errors.New("the row is not in the cache")
)

type op struct {
	wire.Change
	table *layout.Table
	// fetched is the row on a storage node, and result the row after the op.
	fetched, result record.Row
}

type txn struct {
	ops    []op
	writes bool
	// fetchedAt is a log index that the fetched rows are at or after, or 0.
	fetchedAt uint64
	missed    bool
	// round, once set, is the round that ran or refused the transaction.
	round   *round
	ordinal uint32
	err     error
}

func (t *txn) settled() bool { return t.round != nil || t.err != nil }

// call is one request's transactions.
type call struct {
	knownAttempt uint64
	txns         []txn
	// resultBytes may not pass roomBytes.
	resultBytes, roomBytes int
	// fetchAt is the point that rows must be fetched at or after.
	fetchAt *rowpb.Point
	fetchBy time.Time
}

// Execute runs transactions, each atomically.
func (n *node) Execute(ctx context.Context, request *rowpb.ExecuteRequest) (*rowpb.ExecuteReply, error) {
	leading := n.sequencer.Load()
	if leading == nil {
		return nil, n.notLeader()
	}
	if refusal, err := n.checkSeen(ctx, request.Seen); refusal != nil || err != nil {
		return &rowpb.ExecuteReply{Refusal: refusal}, err
	}
	if err := cmp.Or(leading.awaitReports(ctx), n.lostData()); err != nil {
		return &rowpb.ExecuteReply{Refusal: wire.Refuse(wire.Unavailable(err))}, nil
	}
	s := n.state.Load()
	txns, err := parseTxns(s.tables, request.Txns)
	if err == nil && s.canUse(request.FetchedAt) {
		err = takeFetched(txns, request.Fetched, request.FetchedAt.Index)
	}
	if err != nil {
		return &rowpb.ExecuteReply{Refusal: wire.Refuse(fmt.Errorf("%w: %w", side.ErrInvalid, err))}, nil
	}
	c := &call{knownAttempt: request.KnownAttempt, txns: txns, fetchBy: time.Now().Add(fetchTimeout)}
	c.roomBytes = int(min(cmp.Or(request.RoomBytes, maxResultBytes), maxResultBytes))
	if request.Prompt {
		c.fetchBy = time.Now().Add(wire.PromptTimeout)
	}
	for pass := 0; slices.ContainsFunc(txns, func(t txn) bool { return !t.settled() }); pass++ {
		if _, err := n.sequence(ctx, c.run); err != nil && pass == 0 {
			return nil, err
		} else if err != nil {
			c.giveUp(err)
		}
		n.fetch(ctx, c)
	}
	reply, now := c.reply(), n.state.Load()
	reply.Head = now.point(now.index)
	return reply, nil
}

func parseTxns(tables layout.Tables, packed wire.Changes) ([]txn, error) {
	count, err := packed.Count()
	if err != nil {
		return nil, err
	}
	ops, txns := make([]op, count), make([]txn, 0, count)
	for i := range ops {
		ops[i].Change, packed, _ = packed.Next()
		ops[i].table = tables.ByID(ops[i].Address.Table())
	}
	for len(ops) > 0 {
		end := 1
		for end < len(ops) && ops[end].Flags&wire.First == 0 {
			end++
		}
		t := txn{ops: ops[:end]}
		for i := 0; i < end && t.err == nil; i++ {
			t.writes = t.writes || ops[i].Flags.Kind() != record.Get
			t.err = checkOp(ops[i].table, ops[i].Flags.Kind(), ops[i].Change)
		}
		txns, ops = append(txns, t), ops[end:]
	}
	return txns, nil
}

func checkOp(table *layout.Table, kind record.OpKind, change wire.Change) error {
	if table == nil {
		return fmt.Errorf("%w: there is no table %d", side.ErrInvalid, change.Address.Table())
	}
	if err := table.CheckOp(kind, change.Address.Key(), change.Row); err != nil {
		return fmt.Errorf("%w: table %q: %w", side.ErrInvalid, table.Shape.Name, err)
	}
	return nil
}

// run runs as many of the unsettled transactions as the round has rows and room for.
func (c *call) run(r *round) {
	r.fillCache()
	c.fetchAt = r.state.point(max(r.sequencer.cache.floor, r.state.catalogIndex))
	for i := 0; i < len(c.txns) && !r.full(); i++ {
		t := &c.txns[i]
		if t.settled() {
			continue
		}
		err := c.admit(r, t)
		if err == nil {
			err = c.runTxn(r, t)
		}
		if t.missed = errors.Is(err, errMiss); !t.missed {
			t.round, t.err, r.decided = r, err, true
		}
	}
}

func (c *call) admit(r *round, t *txn) error {
	fence := r.state.fence()
	for i := range t.ops {
		if err := r.state.guard.Check(t.ops[i].table.ID, fence, t.writes, c.knownAttempt); err != nil {
			return err
		}
	}
	return r.noRoom
}

// runTxn runs a transaction whole, or leaves the round as it was.
func (c *call) runTxn(r *round, t *txn) error {
	cache, logged, changes, size := &r.sequencer.cache, len(r.entry.Changes), r.changes, 0
	cache.begin()
	flags := wire.First
	for i := range t.ops {
		o := &t.ops[i]
		err := t.runOp(cache, o)
		if size += wire.PackedBytes(o.Address.Key(), o.result); err == nil && size > wire.MaxTxnBytes {
			err = wire.ErrTxnSize
		} else if err == nil && c.resultBytes+size > c.roomBytes {
			err = side.ErrNoRoom
		}
		if err != nil {
			cache.rollBack()
			r.entry.Changes, r.changes = r.entry.Changes[:logged], changes
			return err
		}
		if kind := o.Flags.Kind(); kind != record.Get && kind != record.Expect {
			cache.tryPut(string(o.Address), o.result)
			r.log(flags, o.Address, o.result)
			flags = 0
		}
	}
	c.resultBytes += size
	if t.ordinal = math.MaxUint32; t.writes {
		t.ordinal = r.changes - 1
	}
	return nil
}

func (t *txn) runOp(cache *rowCache, o *op) (err error) {
	var old record.Row
	if wire.NeedsRow(o.Flags.Kind()) {
		var cached bool
		if old, cached = cache.get(o.Address); !cached {
			if t.fetchedAt < cache.floor {
				return errMiss
			}
			old = o.fetched
		}
	}
	o.result, err = record.Op{Kind: o.Flags.Kind(), Table: o.table.Shape, Row: o.Row}.Apply(old)
	return err
}

func (c *call) giveUp(err error) {
	for i := range c.txns {
		if t := &c.txns[i]; !t.settled() {
			t.err = wire.Unavailable(err)
		}
	}
}

// reply waits for the transactions' rounds.
func (c *call) reply() *rowpb.ExecuteReply {
	reply := &rowpb.ExecuteReply{FetchAt: c.fetchAt, Refused: map[uint32]*rowpb.Refusal{}}
	outcomes := make(record.Pack, 0, c.resultBytes)
	for i := range c.txns {
		t := &c.txns[i]
		if t.round != nil && t.round.wait() != nil {
			if t.err = t.round.err; !errors.Is(t.err, raftlog.ErrUnknown) {
				t.err = wire.Unavailable(t.err)
			}
		}
		if t.err != nil {
			reply.Refused[uint32(i)] = wire.Refuse(t.err)
			continue
		}
		outcomes = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(outcomes, t.round.index), t.ordinal)
		for _, o := range t.ops {
			if wire.ReturnsRow(o.Flags.Kind()) {
				outcomes = outcomes.Append(o.result)
			}
		}
	}
	reply.Outcomes = outcomes
	return reply
}
