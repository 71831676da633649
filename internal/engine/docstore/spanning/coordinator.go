package spanning

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

const (
	// decideTries is how often a decider is asked while other intents hold its keys.
	decideTries = 3
	// A lone transaction with more room than this asks its holders one at a time, so that any may use all of it.
	largeRoomBytes  = 8 << 20
	withdrawTimeout = time.Second
)

// errBystander is the outcome of a transaction that did not run because of another in its group.
var errBystander = errors.New("another transaction of its group was refused")

// Txn is a transaction with a piece on each of two or more shards, and what became of it.
type Txn struct {
	Pieces []*pb.Piece
	// Documents has, for each piece, the document after each of its ops. Index is the commit's, on the decider.
	Documents [][]byte
	Index     uint64
	// Err means that nothing was applied if side.Refused says so.
	Err error
}

// Group is transactions that run in order, and commit together or not at all.
type Group struct {
	Txns    []*Txn
	Decider int
	// OneRound has the decider log an intent with the other shards, and nothing more before the answer.
	OneRound bool

	id wire.TxnID
	// holders are the shards that may hold an intent.
	holders []uint32
	// stamp is the highest of its shards' so far.
	stamp   uint64
	refused bool
	// unheard is the failure of a call that may have left an intent all the same.
	unheard error
}

// Write logs a command on a shard.
type Write func(ctx context.Context, shard int, repeat raftlog.Retry, command *pb.Command) (*pb.Result, error)

// Terms are what holds for all the groups of one run.
type Terms struct {
	KnownAttempt uint64
	RoomBytes    int
	// Patient has the holders wait for other intents, and Urgent has every shard abort those that keep it waiting.
	Patient, Urgent bool
	// Write sends the commands that run transactions.
	Write Write
}

// Coordinator runs groups. It is safe for concurrent use.
type Coordinator struct {
	outboxes []outbox
	// write sends the commands that settle intents.
	write Write
	clock wire.Clock
}

// NewCoordinator returns the coordinator of a store of so many shards.
func NewCoordinator(shards int, write Write) *Coordinator {
	return &Coordinator{outboxes: make([]outbox, shards), write: write}
}

// run is one call of Run.
type run struct {
	*Coordinator
	Terms
	room    *side.Room
	ops     int
	settled *sync.WaitGroup
}

// Run runs independent groups, with one call to each shard for each step, and sets
// each transaction's outcome. The holders are told afterwards: settled waits for that.
func (c *Coordinator) Run(ctx context.Context, terms Terms, groups ...*Group) (settled *sync.WaitGroup) {
	r := &run{Coordinator: c, Terms: terms, room: side.NewRoom(terms.RoomBytes), settled: new(sync.WaitGroup)}
	intents, decisions, began := map[int]*call{}, map[int]*call{}, c.clock.Micros()
	for _, g := range groups {
		g.id = wire.NewTxnID(began)
		for _, t := range g.Txns {
			t.Documents, t.Err = make([][]byte, len(t.Pieces)), nil
			for _, piece := range t.Pieces {
				if r.ops += int(piece.Ops); (g.OneRound || int(piece.Shard) != g.Decider) && !slices.Contains(g.holders, piece.Shard) {
					g.holders = append(g.holders, piece.Shard)
				}
			}
		}
		for _, holder := range g.holders {
			part := &pb.Part{Decider: uint32(g.Decider)}
			if g.OneRound {
				part.Shards = g.holders
			}
			callTo(intents, int(holder)).add(g, part)
		}
	}
	r.intend(ctx, intents, len(groups) == 1 && len(groups[0].Txns) == 1 && terms.RoomBytes > largeRoomBytes)
	for _, g := range groups {
		switch {
		case g.refused:
			r.abort(g)
		case g.unheard != nil:
			r.withdraw(g)
		case g.OneRound:
			g.setOutcome(intents[g.Decider].result.Index, nil)
			r.tell(g, true, r.settled)
		default:
			callTo(decisions, g.Decider).add(g, &pb.Part{Holders: g.holders})
		}
	}
	r.flush(groups)
	r.each(decisions, func(c *call) { r.decide(ctx, c) })
	return r.settled
}

// each shares out the room that is left, and makes the calls at once.
func (r *run) each(calls map[int]*call, do func(*call)) {
	var all sync.WaitGroup
	left, room, ops := len(calls), r.room.Left(), r.ops
	for _, c := range calls {
		c.roomBytes, r.ops = room*c.ops/ops, r.ops-c.ops
		if left--; left > 0 {
			all.Go(func() { do(c) })
		} else {
			do(c)
		}
	}
	all.Wait()
}

func (r *run) intend(ctx context.Context, calls map[int]*call, inTurn bool) {
	send := func(c *call) {
		r.send(ctx, c, &pb.Command{Kind: &pb.Command_Intend{Intend: c.execute(r.Terms, r.Patient)}})
	}
	if !inTurn {
		r.each(calls, send)
	}
	for _, c := range calls {
		if inTurn {
			c.roomBytes, r.ops = r.room.Left(), r.ops-c.ops
			send(c)
		}
		if unheard := c.readOutcomes(); unheard != nil {
			for _, g := range c.groups {
				g.unheard = unheard
			}
		}
	}
}

// withdraw aborts a group of which a holder has not said whether it took its intent, unless it is too late for that.
func (r *run) withdraw(g *Group) {
	if g.OneRound {
		ctx, cancel := context.WithTimeout(context.Background(), withdrawTimeout)
		defer cancel()
		// Only the removal of the decider's intent proves an abort: a commit that has been forgotten leaves no trace.
		result, err := r.write.Settle(ctx, g.Decider, &pb.Settle{Abort: g.id[:], Demand: g.id[:]})
		if len(result.GetDropped()) == 0 {
			if g.setOutcome(0, g.unheard); err == nil {
				g.stamp = cmp.Or(result.Stamps...)
				r.tell(g, len(result.Committed) > 0, r.settled)
			}
			return
		}
	}
	g.setOutcome(0, fmt.Errorf("%w: %w", side.ErrUnavailable, g.unheard))
	r.abort(g)
}

func (r *run) send(ctx context.Context, c *call, command *pb.Command) {
	c.result, c.err = r.Write(ctx, c.shard, raftlog.Once, command)
	if _, untaken := errors.AsType[*raftlog.NotLeaderError](c.err); untaken || errors.Is(c.err, side.ErrAhead) {
		c.err = fmt.Errorf("%w: %w", side.ErrUnavailable, c.err)
	}
	r.clock.HearExpired(c.result.GetExpiredMicros())
	r.ChaseOverdue(c.shard, c.result)
	_ = r.room.Take(min(len(c.result.GetOutcomes()), r.room.Left())) // The shard has kept within its share.
}

// decide asks one decider, and has its groups settled. It leaves those of unknown outcome to their holders.
func (r *run) decide(ctx context.Context, c *call) {
	for try := 1; len(c.groups) > 0; try++ {
		execute := c.execute(r.Terms, true)
		execute.Forget = r.outboxes[c.shard].takeForgotten()
		r.send(ctx, c, &pb.Command{Clock: c.stamp, Kind: &pb.Command_Decide{Decide: execute}})
		unknown := c.readOutcomes()
		again := &call{shard: c.shard, roomBytes: c.roomBytes}
		for _, g := range c.groups {
			switch {
			case unknown != nil:
				g.setOutcome(0, unknown)
			case !g.refused:
				g.setOutcome(c.result.Index, nil)
				r.tell(g, true, r.settled)
			case try < decideTries && len(g.Txns) == 1 && errors.Is(g.Txns[0].Err, side.ErrBlocked):
				g.refused, g.Txns[0].Err = false, nil
				again.add(g, &pb.Part{Holders: g.holders})
			default:
				r.abort(g)
			}
		}
		r.flush(c.groups)
		c = again
	}
}

func (g *Group) setOutcome(index uint64, err error) {
	for _, t := range g.Txns {
		t.Index, t.Err = index, err
	}
}

func (r *run) abort(g *Group) {
	for _, t := range g.Txns {
		if t.Err = cmp.Or(t.Err, errBystander); errors.Is(t.Err, wire.ErrAborted) {
			t.Err = fmt.Errorf("%w: %w", side.ErrBlocked, t.Err)
		}
	}
	r.tell(g, false, r.settled)
}

// call is one step's command for one shard.
type call struct {
	shard          int
	groups         []*Group
	parts          []*pb.Part
	items          wire.Items
	ops, roomBytes int
	// stamp is the highest of the groups'.
	stamp uint64

	result *pb.Result
	err    error
}

func callTo(calls map[int]*call, shard int) *call {
	if calls[shard] == nil {
		calls[shard] = &call{shard: shard}
	}
	return calls[shard]
}

// pieces visits a group's pieces on the call's shard.
func (c *call) pieces(g *Group, visit func(t *Txn, place int)) {
	for _, t := range g.Txns {
		if place := slices.IndexFunc(t.Pieces, func(p *pb.Piece) bool { return int(p.Shard) == c.shard }); place >= 0 {
			visit(t, place)
		}
	}
}

func (c *call) add(g *Group, part *pb.Part) {
	c.pieces(g, func(t *Txn, place int) {
		c.items, c.ops = append(c.items, t.Pieces[place].Items...), c.ops+int(t.Pieces[place].Ops)
		part.Txns++
	})
	part.Id, c.stamp = g.id[:], max(c.stamp, g.stamp)
	c.groups, c.parts = append(c.groups, g), append(c.parts, part)
}

func (c *call) execute(terms Terms, wait bool) *pb.Execute {
	return &pb.Execute{
		KnownAttempt: terms.KnownAttempt, Items: c.items, Parts: c.parts, RoomBytes: int64(max(c.roomBytes, 1)), Wait: wait, Urgent: terms.Urgent,
	}
}

// refuse notes why a transaction did not run. A final reason outranks one that may pass.
func (g *Group) refuse(t *Txn, err error) {
	if g.refused = true; t.Err == nil || errors.Is(t.Err, side.ErrBlocked) || errors.Is(t.Err, wire.ErrEntangled) {
		t.Err = err
	}
}

func (c *call) fail(err error) {
	for _, g := range c.groups {
		c.pieces(g, func(t *Txn, _ int) { g.refuse(t, err) })
	}
}

// readOutcomes gives each piece its documents, or its transaction the refusal. It fails if their outcomes are unknown.
func (c *call) readOutcomes() (err error) {
	if side.Refused(c.err) {
		c.fail(c.err)
		return nil
	} else if c.err != nil {
		return c.err
	}
	rest := record.Pack(c.result.Outcomes)
	for _, g := range c.groups {
		g.stamp = max(g.stamp, c.result.Stamp)
		c.pieces(g, func(t *Txn, place int) {
			var refusal error
			if rest, refusal = wire.NextRefusal(rest); errors.Is(refusal, record.ErrMalformed) {
				err = refusal
			} else if refusal != nil {
				g.refuse(t, refusal)
			}
			documents := rest
			for op := uint32(0); op < t.Pieces[place].Ops && refusal == nil && err == nil; op++ {
				_, rest, err = rest.Next()
			}
			t.Documents[place] = documents[:len(documents)-len(rest)]
		})
	}
	return err
}
