package docstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/fields"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

// A bundle takes no more transactions once it has this many bytes.
const bundleBytes = 2 << 20

var errTxnSize = fmt.Errorf("%w: its documents pass %d bytes", side.ErrTooLarge, wire.MaxItemsBytes)

// bundle is transactions of one shard that travel in one call.
type bundle struct {
	// writes says that they go through the shard's log.
	writes bool
	items  wire.Items
	txns   []int
}

// executeWithin runs transactions that each keep to one shard: its reads in one call, and its writes in another.
func (s *Side) executeWithin(ctx context.Context, shard int, wait bool, knownAttempt uint64, txns []side.Txn) []side.Outcome {
	outcomes := make([]side.Outcome, len(txns))
	var bundles []*bundle
	open := map[bool]*bundle{}
	var encoder txnEncoder
	for i, txn := range txns {
		if outcomes[i].Err = encoder.encode(s, txn); outcomes[i].Err != nil {
			continue
		}
		writes := txn.Writes()
		b := open[writes]
		if b == nil || len(b.items)+len(encoder.items) > bundleBytes {
			b = &bundle{writes: writes}
			open[writes], bundles = b, append(bundles, b)
		}
		b.items, b.txns = append(b.items, encoder.items...), append(b.txns, i)
	}
	room := side.RoomFor(ctx).Left()
	fanout.All(len(bundles), fanout.NoLimit, func(i int) error {
		b := bundles[i]
		execute := &pb.Execute{KnownAttempt: knownAttempt, Items: b.items, RoomBytes: int64(max(room*len(b.txns)/len(txns), 1)), Wait: wait}
		result, err := s.send(ctx, shard, b.writes, execute)
		s.coordinator.ChaseOverdue(shard, result)
		rest, rows := record.Pack(result.GetOutcomes()), newRowReader(len(result.GetOutcomes()))
		next := func(*record.Op) (document []byte, err error) {
			document, rest, err = rest.Next()
			return document, err
		}
		for _, n := range b.txns {
			if outcomes[n].Err = err; err != nil {
				continue
			}
			if rest, outcomes[n].Err = wire.NextRefusal(rest); outcomes[n].Err == nil {
				outcomes[n] = s.readRows(txns[n], result.Index, rows, next)
			}
		}
		return nil
	})
	return outcomes
}

func (s *Side) send(ctx context.Context, shard int, writes bool, execute *pb.Execute) (*pb.Result, error) {
	command := &pb.Command{Migration: s.migration, PlanRevision: s.revision, Kind: &pb.Command_Execute{Execute: execute}}
	if writes {
		return s.writeWitnessed(ctx, shard, raftlog.Once, command)
	}
	return s.witnessed(ctx, shard, execute, func() (*pb.Result, error) { return s.read(ctx, shard, command) })
}

func (s *Side) read(ctx context.Context, shard int, command *pb.Command) (*pb.Result, error) {
	result, err := ask(ctx, s, shard, pb.ShardClient.Read, command)
	if err = s.noteCall(shard, err); err != nil && !side.Refused(err) {
		err = fmt.Errorf("%w: %w", side.ErrUnavailable, err)
	}
	return result, err
}

// writeWitnessed logs a command that runs the application's transactions.
func (s *Side) writeWitnessed(ctx context.Context, shard int, repeat raftlog.Retry, command *pb.Command) (*pb.Result, error) {
	return s.witnessed(ctx, shard, command.Executed(), func() (*pb.Result, error) {
		result, err := s.write(ctx, shard, repeat, command)
		return result, s.noteCall(shard, err)
	})
}

// witnessed puts the shard's mark in a request, makes the call, and keeps the mark of its result.
func (s *Side) witnessed(ctx context.Context, shard int, execute *pb.Execute, call func() (*pb.Result, error)) (result *pb.Result, err error) {
	err = s.witness.Guard(ctx, shard, func(seen side.Mark) (side.Mark, error) {
		execute.SeenIndex, execute.SeenEpoch = seen.Commit, seen.Epoch
		result, err = call()
		// A standby may lose its data and be copied again, so its marks are not kept.
		if _, refusal := wire.NextRefusal(result.GetOutcomes()); err != nil || len(execute.Items) == 0 ||
			errors.As(refusal, new(*side.FencedError)) || errors.Is(refusal, side.ErrNotPrepared) {
			return side.Mark{}, err
		}
		return markOf(result), nil
	})
	return result, err
}

func markOf(result *pb.Result) side.Mark {
	return side.Mark{Commit: result.GetIndex(), Epoch: result.GetEpoch()}
}

// Show reads nothing, after a mark.
func (s *Side) Show(ctx context.Context, shard int, seen side.Mark) (side.Mark, error) {
	execute := &pb.Execute{SeenIndex: seen.Commit, SeenEpoch: seen.Epoch}
	result, err := s.read(ctx, shard, &pb.Command{Migration: s.migration, Kind: &pb.Command_Execute{Execute: execute}})
	return markOf(result), err
}

// readRows returns the outcome of a transaction that ran. Next gives each op's document in turn.
func (s *Side) readRows(txn side.Txn, index uint64, rows *rowReader, next func(*record.Op) ([]byte, error)) side.Outcome {
	outcome := side.Outcome{Rows: make([]record.Row, len(txn)), Position: side.EndOf(index)}
	for i, op := range txn {
		document, err := next(&txn[i])
		if err != nil {
			return side.Outcome{Err: err}
		}
		t := s.table(op.Table)
		if op.Kind == record.Get && op.Row != nil { // see getDocument
			outcome.Rows[i] = document
			continue
		} else if op.Kind == record.Put && !t.ruled || op.Kind == record.Insert {
			outcome.Rows[i] = op.Row
			continue
		}
		entry := rows.entry(t, op.Key, document)
		if outcome.Rows[i] = entry.Row; entry.Problem != "" {
			outcome.Err = fmt.Errorf("a document is no row of table %q: %s", op.Table.Name, entry.Problem)
		}
	}
	return outcome
}

// txnEncoder holds the items of one transaction at a time.
type txnEncoder struct {
	items wire.Items
	body  []byte
}

func (e *txnEncoder) encode(s *Side, txn side.Txn) (err error) {
	e.items = e.items[:0]
	for i, op := range txn {
		if e.items, err = e.appendOp(e.items, s.table(op.Table), op, i > 0); err != nil {
			return err
		} else if len(e.items) > wire.MaxItemsBytes {
			return errTxnSize
		}
	}
	return nil
}

func (e *txnEncoder) appendOp(items wire.Items, t *table, op record.Op, joined bool) (wire.Items, error) {
	item, err := e.item(t, op)
	if err != nil {
		return nil, t.invalid(err)
	}
	item.Joined, item.Capped = joined, op.Kind == record.Update || op.Kind == record.Add
	return items.Append(item), nil
}

func (t *table) invalid(err error) error {
	return fmt.Errorf("%w: table %q: %w", side.ErrInvalid, t.Name, err)
}

var itemKinds = [...]wire.Kind{
	record.Get: wire.Get, record.Put: wire.Put, record.Insert: wire.Insert,
	record.Update: wire.Set, record.Add: wire.Increment, record.Delete: wire.Delete,
}

func (e *txnEncoder) item(t *table, op record.Op) (item wire.Item, err error) {
	if op.Kind == swap {
		return wire.Item{Kind: wire.Replace, Ruled: true, Collection: t.nameBytes, Key: op.Key, Body: op.Row}, nil
	} else if int(op.Kind) >= len(itemKinds) || len(op.Key) == 0 {
		return item, record.ErrMalformed
	} else if op.Kind == record.Get {
		return wire.Item{Collection: t.nameBytes, Key: op.Key}, nil
	} else if err := t.codec.CheckWrite(op); err != nil {
		return item, err
	}
	switch e.body = e.body[:0]; op.Kind {
	case record.Put, record.Insert:
		e.body, err = t.appendDocument(e.body, op.Row)
	case record.Update:
		e.body, err = t.codec.AppendPatch(e.body, op.Row)
	case record.Add:
		e.body, err = t.appendDeltas(e.body, op.Row)
	}
	item = wire.Item{Kind: itemKinds[op.Kind], Collection: t.nameBytes, Key: op.Key, Body: e.body}
	if t.ruled && (op.Kind == record.Put || op.Kind == record.Update || op.Kind == record.Add) {
		item.Ruled, item.Body = true, append(record.Pack(nil).Append(e.body), t.rulesOf(op)...)
		if op.Kind == record.Put {
			item.Kind = wire.Replace
		}
	}
	return item, err
}

// rulesOf has a shard do to a document what Op.Apply and Op.WithoutStale do to a row, beyond writing the op's values.
func (t *table) rulesOf(op record.Op) (rules fields.Rules) {
	if t.KeepsKeySpelling() {
		for _, column := range t.Key {
			paths := t.codec.Fields(column)
			if c := t.Columns[column]; c.Type == record.Decimal && c.Scale == nil { // _id has the spelling of one that was stored under a scale
				paths = append(paths, t.codec.Path(column))
			}
			rules = rules.Keep(paths)
		}
	}
	given := op.Row.Values(nil, len(t.Columns))
	for i, generated := range t.Columns {
		if generated.AlwaysIdentity {
			rules = rules.Keep(t.codec.Fields(i))
		}
		if len(generated.Inputs) == 0 {
			continue
		}
		var inputs []string
		for input, c := range t.Columns {
			if slices.Contains(generated.Inputs, c.Number) {
				inputs = append(inputs, t.codec.Fields(input)...)
			}
		}
		rules = rules.Derive(t.codec.Fields(i), inputs, given[i].State != record.Unchanged)
	}
	return rules
}

var sumForms = map[record.Type]fields.Form{record.Int16: fields.Int16, record.Int32: fields.Int32, record.Int64: fields.Int64}

func (t *table) appendDeltas(deltas record.Pack, row record.Row) (record.Pack, error) {
	for i := range t.Columns {
		var delta record.Value
		if delta, row = row.Next(); delta.State != record.Present {
			continue
		}
		form, integer := sumForms[t.Columns[i].Type]
		if !integer {
			return nil, fmt.Errorf("column %q is not an integer", t.Columns[i].Name)
		}
		switch t.Columns[i].As {
		case mapping.AsString:
			form = fields.Digits
		case mapping.AsDecimal:
			form |= fields.AsDecimal
		}
		deltas = fields.AppendDeltaFrom(deltas, t.codec.Path(i), form, delta.Int(), t.codec.Omitted(i).Int())
	}
	return deltas, nil
}
