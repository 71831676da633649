package sidetest

import (
	"context"
	"errors"
	"math"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var executePromises = []promise{
	{"ExecuteReturnsEachRowAsItStands", executeReturnsEachRow},
	{"ExecuteRefusesTheWholeTransaction", executeRefusesWhole},
	{"ExecuteWritesOnlyOverAnExpectedRow", executeWritesOnlyOverAnExpectedRow},
	{"ExecuteKeepsRowsWithinTheLimit", executeKeepsRowsWithinTheLimit},
	{"ExecuteKeepsTransactionsApart", executeKeepsTransactionsApart},
	{"ExecuteIsAtomicAcrossShards", executeAcrossShards},
	{"ConcurrentTransfersAreExact", concurrentTransfersAreExact},
	{"CallsEndWithTheirContext", callsEndWithTheirContext},
}

func executeReturnsEachRow(e *env) {
	e.live()
	nullBalance := record.NewRow(record.IntValue(1), record.Value{}, record.TextValue("n"))
	ops := []record.Op{
		e.keyOp(record.Get, 1), e.keyOp(record.Delete, 1), rowOp(record.Insert, e.table, nullBalance),
		e.balanceOp(record.Add, 1, 5), e.keyOp(record.Get, 1), e.balanceOp(record.Update, 1, -9),
		e.put(1, 7), e.balanceOp(record.Add, 1, -8), e.keyOp(record.Delete, 1), e.keyOp(record.Get, 1),
	}
	together := e.execute(ops...)
	e.require(len(together) == len(ops), "got %d rows for %d ops", len(together), len(ops))
	var want record.Row
	for i, op := range ops {
		var err error
		want, err = op.Apply(want)
		e.ok(err)
		e.wantRow("in one transaction", together[i], want)
		e.wantRow("alone", e.execute(op)[0], want)
	}
}

func executeRefusesWhole(e *env) {
	e.live()
	ids := e.ids(0, 3)
	full, other, absent := ids[0], ids[1], ids[2]
	e.execute(e.put(full, math.MaxInt64))
	for _, refused := range []struct {
		op  record.Op
		err error
	}{
		{rowOp(record.Insert, e.table, account(full, 0, "")), record.ErrExists},
		{e.balanceOp(record.Update, absent, 1), record.ErrNotFound},
		{e.balanceOp(record.Add, absent, 1), record.ErrNotFound},
		{e.balanceOp(record.Add, full, 1), record.ErrOverflow},
	} {
		e.fails("Execute", e.try(refused.op).Err, refused.err)
		e.fails("Execute", e.try(e.put(other, 1), refused.op).Err, refused.err)
	}
	e.wantRows(account(full, math.MaxInt64, "x"))
}

func executeWritesOnlyOverAnExpectedRow(e *env) {
	if e.role != side.Source {
		return
	}
	e.live()
	e.execute(e.put(1, 5))
	for _, other := range []record.Row{account(1, 6, "x"), account(2, 5, "x")} {
		e.fails("Execute", e.try(rowOp(record.Expect, e.table, other), e.put(1, 7)).Err, record.ErrNotFound)
	}
	e.wantRows(account(1, 5, "x"))
	e.execute(rowOp(record.Expect, e.table, account(1, 5, "x")), e.put(1, 7))
	e.wantRows(account(1, 7, "x"))
}

func executeKeepsRowsWithinTheLimit(e *env) {
	e.live()
	ids := e.ids(0, 2)
	e.execute(e.put(ids[0], 1))
	setNote := func(length int) record.Op {
		op := e.keyOp(record.Update, ids[0])
		op.Row = record.NewRow(unchanged, unchanged, record.TextValue(strings.Repeat("n", length)))
		return op
	}
	over := setNote(record.MaxRowBytes - 8) // it is within the limit until it meets the other columns
	e.fails("Execute", e.try(over).Err, side.ErrTooLarge)
	e.fails("Execute", e.try(e.put(ids[1], 1), over).Err, side.ErrTooLarge)
	e.wantRows(account(ids[0], 1, "x"))
	e.execute(setNote(record.MaxRowBytes - 100))
}

func executeKeepsTransactionsApart(e *env) {
	e.live()
	outcomes := e.side.Execute(e.ctx, e.attempt, []side.Txn{{e.put(1, 1)}, {e.balanceOp(record.Add, 2, 1)}, {e.put(3, 3)}})
	e.require(len(outcomes) == 3, "got %d outcomes for 3 transactions", len(outcomes))
	e.ok(errors.Join(outcomes[0].Err, outcomes[2].Err))
	e.fails("Execute", outcomes[1].Err, record.ErrNotFound)
	e.wantRow("outcome", outcomes[2].Rows[0], account(3, 3, "x"))
	e.wantRows(account(1, 1, "x"), account(3, 3, "x"))
}

func executeAcrossShards(e *env) {
	e.live()
	if e.layout.Shards == 1 {
		e.Skip("the side has one shard")
	}
	ids := []int64{e.ids(0, 1)[0], e.ids(1, 1)[0]}
	for i, id := range ids {
		e.fails("Execute", e.try(e.put(id, 1), e.balanceOp(record.Add, ids[1-i], 1)).Err, record.ErrNotFound)
	}
	e.wantRows()
	outcome := e.try(e.put(ids[0], 1), e.put(ids[1], 2), e.balanceOp(record.Add, ids[0], 10), e.keyOp(record.Get, ids[1]))
	e.ok(outcome.Err)
	e.require(balanceOf(outcome.Rows[2]) == 11 && balanceOf(outcome.Rows[3]) == 2, "the ops did not see those before them")
	e.ok(e.try(e.keyOp(record.Get, ids[0]), e.keyOp(record.Get, ids[1])).Err)
	e.wantRows(account(ids[0], 11, "x"), account(ids[1], 2, "x"))
}

func concurrentTransfersAreExact(e *env) {
	const writers, each = 4, 15
	e.live()
	ids := []int64{e.ids(0, 1)[0], e.ids(e.layout.Shards-1, 2)[1]}
	e.execute(e.put(ids[0], 0), e.put(ids[1], 0))
	processes := []*env{e, e.reopen()}
	var group errgroup.Group
	for i := range writers {
		group.Go(func() error {
			for range each {
				outcome := processes[i%2].try(e.balanceOp(record.Add, ids[0], -1), e.balanceOp(record.Add, ids[1], 1))
				if outcome.Err != nil {
					return outcome.Err
				}
				if balanceOf(outcome.Rows[0])+balanceOf(outcome.Rows[1]) != 0 {
					return errors.New("a transaction saw half of another")
				}
			}
			return nil
		})
	}
	e.ok(group.Wait())
	e.ok(e.try(e.keyOp(record.Get, ids[0]), e.keyOp(record.Get, ids[1])).Err) // Scans may not see a transaction until it is settled.
	e.wantRows(account(ids[0], -writers*each, "x"), account(ids[1], writers*each, "x"))
}

func callsEndWithTheirContext(e *env) {
	e.live()
	log := e.openLog(side.LogRequest{After: e.heads()[0]})
	defer log.Close()
	ctx, cancel := context.WithCancel(e.ctx)
	go cancel()
	for {
		if _, err := log.Next(ctx); err != nil {
			return
		}
		e.ok(e.ctx.Err())
	}
}
