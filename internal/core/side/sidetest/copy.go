package sidetest

import (
	"errors"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var copyPromises = []promise{
	{"LoadDiscardsKeysThatReplayWrote", loadDiscardsWritten},
	{"LoadDiscardsKeysThatReplayDeleted", loadDiscardsDeleted},
	{"LoadCompletesStubsByColumn", loadCompletesStubs},
	{"PartialPutNeedsARowOutsideTheCopy", partialPutOutsideCopy},
	{"LoadNeedsItsGateOpen", loadNeedsGateOpen},
	{"LoadRacingReplayLosesToIt", loadRacingReplay},
	{"GateCloseEndsLoadsUnderWay", gateCloseEndsLoads},
	{"GatesSkipNoStep", gatesSkipNoStep},
	{"GatesAreKeptByTable", gatesByTable},
	{"WipeRemovesRowsMarkersAndStubs", wipeRemovesAll},
	{"UniqueIndexesHoldFromCleanToWipe", uniqueIndexesAfterCopy},
	{"LateWipeRemovesNothing", lateWipe},
	{"CopyNeedsAStandbyFence", copyNeedsStandby},
	{"LogLeavesOutTheCopy", logLeavesOutCopy},
	{"PrepareRefusesATargetWithRows", prepareRefusesRows},
}

func (e *env) moveGate(shard int, generation uint64, step side.GateStep) error {
	return as[side.Loader](e).MoveGates(e.ctx, shard, e.tables, side.Gate{Generation: generation, Step: step})
}

func (e *env) moveGates(generation uint64, steps ...side.GateStep) {
	e.Helper()
	for _, step := range steps {
		for shard := range e.layout.Shards {
			e.ok(e.moveGate(shard, generation, step))
		}
	}
}

// copying starts a migration, and opens generation 1 of its copy.
func (e *env) copying(shapes ...*record.Table) {
	e.Helper()
	e.standby(shapes...)
	e.moveGates(1, side.GateWiped, side.GateOpen)
}

// tryLoad loads rows of the first table, in one load a shard.
func (e *env) tryLoad(generation uint64, rows ...record.Row) (discarded int, err error) {
	entries := make([][]side.Entry, e.layout.Shards)
	for _, row := range rows {
		key := e.table.AppendKeyOf(nil, row)
		shard := e.shardOf(e.table, key)
		entries[shard] = append(entries[shard], side.Entry{Key: key, Row: row})
	}
	for shard := range entries {
		if len(entries[shard]) == 0 {
			continue
		}
		n, err := as[side.Loader](e).Load(e.ctx, side.Load{Shard: shard, Generation: generation, Table: e.table, Entries: entries[shard]})
		if err != nil {
			return 0, err
		}
		discarded += n
	}
	return discarded, nil
}

func (e *env) load(generation uint64, wantDiscarded int, rows ...record.Row) {
	e.Helper()
	discarded, err := e.tryLoad(generation, rows...)
	e.ok(err)
	e.require(discarded == wantDiscarded, "Load discarded %d rows, want %d", discarded, wantDiscarded)
}

func (e *env) loadFails(generation uint64, want error) {
	e.Helper()
	_, err := e.tryLoad(generation, account(1, 0, "refused"))
	e.fails("Load", err, want)
}

func loadDiscardsWritten(e *env) {
	e.copying()
	rows := manyAccounts(20, 8)
	e.apply(putChange(e.table, account(1, 950, "replayed")))
	e.load(1, 1, rows...)
	e.apply(putChange(e.table, account(2, 950, "replayed")))
	e.reopen().load(1, 20, rows...)
	e.wantRows(append(rows[2:], account(1, 950, "replayed"), account(2, 950, "replayed"))...)
}

func loadDiscardsDeleted(e *env) {
	e.copying()
	rows := manyAccounts(4, 8)
	e.load(1, 0, rows[0])
	e.apply(e.deleteChange(1), e.deleteChange(2), e.deleteChange(3))
	e.apply(putChange(e.table, balanceOnly(2, 2)), putChange(e.table, account(3, 3, "back")))
	e.load(1, 3, rows...)
	for range 2 {
		e.wantRows(account(3, 3, "back"), rows[3])
		e.require(!e.entry(1).Exists() && !e.entry(2).Exists(), "a marker shows as an entry")
		e.moveGates(1, side.GateClosed, side.GateClean)
	}
	e.becomeLive()
	e.execute(rowOp(record.Insert, e.table, rows[0]))
}

func loadCompletesStubs(e *env) {
	e.copying()
	noteOnly := record.NewRow(record.IntValue(2), unchanged, record.TextValue("new"))
	nullBalance := record.NewRow(record.IntValue(5), record.Value{}, unchanged)
	for id := range int64(4) {
		e.apply(putChange(e.table, balanceOnly(id+1, 7)))
	}
	e.require(e.entry(1).Row == nil, "a stub shows as a row")
	e.apply(putChange(e.table, balanceOnly(1, 8)), putChange(e.table, noteOnly), e.deleteChange(3),
		putChange(e.table, account(4, 9, "whole")), putChange(e.table, nullBalance))
	for _, note := range []string{"old", "late"} {
		for id := range int64(5) {
			_, err := e.tryLoad(1, account(id+1, 0, note))
			e.ok(err)
		}
		e.wantRows(account(1, 8, "old"), account(2, 7, "new"), account(4, 9, "whole"), record.Merge(account(5, 0, "old"), nullBalance))
	}
}

func partialPutOutsideCopy(e *env) {
	e.copying()
	e.load(1, 0, account(1, 0, "kept"))
	for i, step := range []side.GateStep{side.GateClosed, side.GateClean} {
		e.moveGates(1, step)
		e.apply(putChange(e.table, balanceOnly(1, int64(i+1))), putChange(e.table, balanceOnly(2, 1)))
		e.wantRows(account(1, int64(i+1), "kept"))
		e.require(!e.entry(2).Exists(), "a partial put left something under an absent key")
	}
}

func loadNeedsGateOpen(e *env) {
	e.standby()
	e.loadFails(1, side.ErrLostData)
	e.moveGates(1, side.GateWiped)
	e.loadFails(1, side.ErrLostData)
	e.moveGates(1, side.GateOpen)
	e.loadFails(2, side.ErrLostData)
	e.moveGates(1, side.GateClosed, side.GateOpen)
	e.loadFails(1, side.ErrGateClosed)
	e.moveGates(1, side.GateClean)
	e.loadFails(1, side.ErrGateClosed)
	e.moveGates(2, side.GateWiped, side.GateOpen)
	e.loadFails(1, side.ErrGateClosed)
	e.wantRows()
}

func loadRacingReplay(e *env) {
	e.copying()
	ids, copier := e.laneIDs(30), e.reopen()
	var want []record.Row
	for ; len(ids) > 0; ids = ids[3:] {
		written, deleted, partial := ids[0], ids[1], ids[2]
		batch := e.batch(putChange(e.table, account(written, 1, "new")), e.deleteChange(deleted), putChange(e.table, balanceOnly(partial, 1)))
		calls := []func() error{
			func() error { return e.side.Apply(e.ctx, batch) },
			func() error {
				_, err := copier.tryLoad(1, account(written, 0, "old"), account(deleted, 0, "old"), account(partial, 0, "old"))
				return err
			},
		}
		for i, err := range race(2, func(i int) error { return calls[i]() }) {
			if err != nil {
				e.ok(calls[i]()) // A conflict may fail a call, but not when it is alone.
			}
		}
		want = append(want, account(written, 1, "new"), account(partial, 1, "old"))
	}
	e.wantRows(want...)
}

func gateCloseEndsLoads(e *env) {
	const loaders = 4
	e.copying()
	copier := e.reopen()
	var next [loaders]int64
	isClosed := func(err error) bool { return errors.Is(err, side.ErrGateClosed) }
	wait := e.untilRefused(loaders, isClosed, func(w int) error {
		next[w]++
		_, err := copier.tryLoad(1, account(next[w]*loaders+int64(w), 0, "x"))
		return err
	})
	e.moveGates(1, side.GateClosed)
	closed := e.scan(side.ScanRequest{Table: e.table, MaxBytes: 1 << 20}, content{})
	e.loadFails(1, side.ErrGateClosed)
	e.ok(wait())
	e.wantContent(e.table, closed)
}

func gatesSkipNoStep(e *env) {
	e.standby()
	for step := side.GateWiped; step <= side.GateClean; step++ {
		for later := step + 1; later <= side.GateClean; later++ {
			e.fails("a gate that skips a step", e.moveGate(0, 1, later), side.ErrLostData)
		}
		e.moveGates(1, step, step)
		e.fails("a gate that skips its generation's wipe", e.moveGate(0, 2, side.GateOpen), side.ErrLostData)
	}
}

func gatesByTable(e *env) {
	e.copying(accounts("accounts"), accounts("entries"))
	first, second := *e, *e
	first.tables, second.table = e.tables[:1], e.tables[1]
	first.load(1, 0, account(1, 1, "first"))
	second.load(1, 0, account(1, 1, "second"))
	first.moveGates(2, side.GateWiped, side.GateOpen)
	second.load(1, 0, account(2, 2, "second"))
	e.moveGates(1, side.GateClosed)
	second.loadFails(1, side.ErrGateClosed)
	first.load(2, 0, account(3, 3, "first"))
	first.wantRows(account(3, 3, "first"))
	second.wantRows(account(1, 1, "second"), account(2, 2, "second"))
}

func wipeRemovesAll(e *env) {
	e.copying()
	e.load(1, 0, account(1, 0, "row"))
	e.apply(e.deleteChange(2), putChange(e.table, balanceOnly(3, 9)))
	e.moveGates(2, side.GateWiped)
	e.wantRows()
	e.apply(e.deleteChange(4))
	e.moveGates(2, side.GateOpen)
	rows := manyAccounts(3, 8)
	e.load(2, 0, rows...)
	e.wantRows(rows...)
}

func uniqueIndexesAfterCopy(e *env) {
	e.standby(e.uniqueAccounts())
	for generation := uint64(1); generation <= 2; generation++ {
		e.moveGates(generation, side.GateWiped, side.GateOpen)
		e.load(generation, 0, account(1, 0, "a"), account(2, 0, "a"))
		e.apply(putChange(e.table, account(1, 0, "b")), e.deleteChange(3), e.deleteChange(4))
		e.moveGates(generation, side.GateClosed, side.GateClean)
		e.wantRejected("Apply", e.side.Apply(e.ctx, e.batch(putChange(e.table, account(5, 0, "a")))), 5)
	}
}

func lateWipe(e *env) {
	e.copying()
	late := e.reopen()
	e.moveGates(2, side.GateWiped, side.GateOpen)
	e.load(2, 0, account(1, 1, "x"))
	e.apply(e.deleteChange(2))
	late.moveGates(2, side.GateWiped)
	late.moveGates(1, side.GateWiped, side.GateOpen, side.GateClosed, side.GateClean)
	e.load(2, 1, account(2, 2, "x"))
	e.wantRows(account(1, 1, "x"))
}

func copyNeedsStandby(e *env) {
	e.copying()
	e.load(1, 0, account(1, 1, "x"))
	e.attempt++
	for _, step := range []side.FenceStep{side.Sealed, side.Live} {
		e.moveFence(step)
		_, err := e.tryLoad(1, account(2, 2, "x"))
		e.fenced("Load", err)
		e.fenced("MoveGates", e.moveGate(e.shardOf(e.table, e.key(1)), 2, side.GateWiped))
	}
	e.wantRows(account(1, 1, "x"))
}

func logLeavesOutCopy(e *env) {
	e.standby()
	start := e.heads()
	for generation := uint64(1); generation <= 2; generation++ {
		e.moveGates(generation, side.GateWiped, side.GateOpen)
		e.apply(e.deleteChange(1), putChange(e.table, balanceOnly(2, 2)))
		_, err := e.tryLoad(generation, manyAccounts(5, 8)...)
		e.ok(err)
		e.moveGates(generation, side.GateClosed, side.GateClean)
	}
	e.wantChanges(e.changesSince(start))
}

func prepareRefusesRows(e *env) {
	e.unprepared()
	e.ok(e.db.Write(e.ctx, e.table, e.key(1), account(1, 1, "x")))
	e.require(e.side.Prepare(e.ctx) != nil, "Prepare took a target that holds rows")
	e.wantRows(account(1, 1, "x"))
}
