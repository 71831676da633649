package sidetest

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var lifecyclePromises = []promise{
	{"CheckPassesAndChangesNothing", checkChangesNothing},
	{"PrepareSetsTheFirstFenceOnce", prepareOnce},
	{"PrepareRefusesASecondMigration", prepareRefusesSecond},
	{"RehearseChangesNoRow", rehearseChangesNoRow},
	{"ReshapeTakesInANewTable", reshapeNewTable},
	{"RetireLeavesALiveSideOpen", retireLive},
	{"RetireLeavesTheOtherSideClosed", retireClosed},
	{"PrepareAfterRetireLeavesNothing", prepareAfterRetire},
	{"PrepareOvertakenByRetireLeavesNothing", prepareOvertaken},
	{"MigrationStartsAfreshAfterAnAbort", migrationAfterAbort},
}

// migrationWrites makes each kind of write that names the migration.
func (e *env) migrationWrites() map[string]error {
	lane := e.laneOf(e.table, e.key(1))
	shard := e.layout.ShardOf(lane.Index)
	changes := []side.Change{putChange(e.table, account(1, -1, "late"))}
	errs := map[string]error{}
	errs["Apply"] = e.side.Apply(e.ctx, side.Batch{Lane: lane, From: firstCursor, To: advanced(firstCursor), Changes: changes})
	errs["SetCursors"] = e.side.SetCursors(e.ctx, shard, side.Cursors{lane: {Generation: 9}})
	_, errs["MoveFence"] = e.side.MoveFence(e.ctx, shard, side.Fence{Attempt: 9, Step: side.Frozen})
	if e.role == side.Target {
		_, errs["Load"] = e.tryLoad(1, account(2, -1, "late"))
		errs["MoveGates"] = e.moveGate(shard, 9, side.GateWiped)
	}
	return errs
}

func (e *env) wantNotPrepared() {
	e.Helper()
	for call, err := range e.migrationWrites() {
		e.fails(call, err, side.ErrNotPrepared)
	}
}

// wantRetired checks that no late call of the migration counts.
func (e *env) wantRetired() {
	e.Helper()
	e.ended[e.migration] = true
	e.require(e.side.Prepare(e.ctx) != nil, "a late Prepare took the side back into a migration that it had left")
	for call, err := range e.migrationWrites() {
		if !errors.Is(err, side.ErrNotPrepared) {
			e.fenced("a late "+call, err)
		}
	}
}

func (e *env) firstFence() side.Fence {
	if e.role == side.Source {
		return side.Fence{Step: side.Live}
	}
	return side.Fence{Step: side.Standby}
}

func checkChangesNothing(e *env) {
	e.unprepared()
	problems, err := e.side.Check(e.ctx)
	e.ok(err)
	for _, problem := range problems {
		e.require(problem.Warning && problem.Text != "", "Check found %+v", problem)
	}
	_, err = e.side.Fence(e.ctx, 0)
	e.fails("Fence", err, side.ErrNotPrepared)
	e.wantNotPrepared()
	e.ok(e.side.Retire(e.ctx, false))
}

func prepareOnce(e *env) {
	e.prepared()
	e.wantFence(e.firstFence())
	e.startCursors()
	e.attempt++
	e.moveFence(e.firstFence().Step)
	e.ok(e.reopen().side.Prepare(e.ctx))
	e.wantFence(side.Fence{Attempt: 1, Step: e.firstFence().Step})
	e.wantCursor(side.Lane{Stream: otherStream}, firstCursor)
	retained, err := e.side.RetainedBytes(e.ctx)
	e.ok(err)
	e.require(retained >= 0, "RetainedBytes is %d", retained)
}

func prepareRefusesSecond(e *env) {
	e.standby()
	second := e.open(newMigration(), e.tables...)
	e.require(second.side.Prepare(e.ctx) != nil, "Prepare took a side that is in another migration")
	second.wantNotPrepared()
	e.ok(second.side.Retire(e.ctx, true))
	e.wantFence(side.Fence{Attempt: e.attempt, Step: side.Standby})
	e.apply(putChange(e.table, account(2, 2, "x")))
	e.wantRows(account(2, 2, "x"))
}

func rehearseChangesNoRow(e *env) {
	e.live()
	e.execute(e.put(1, 1))
	start := e.heads()
	e.ok(e.side.Rehearse(e.ctx))
	e.wantFence(side.Fence{Attempt: e.attempt, Step: side.Live})
	e.becomeStandby()
	e.ok(e.side.Rehearse(e.ctx))
	if silent := side.Silent(e.ctx, e.side); len(silent) > 0 {
		e.ok(fmt.Errorf("a side that passes its rehearsal has the silent parts %v", silent))
	}
	e.wantRows(account(1, 1, "x"))
	e.wantChanges(e.changesSince(start))
}

func reshapeNewTable(e *env) {
	e.standby()
	*e = *e.open(e.migration, e.create(accounts("a_later_table")), e.table)
	e.ok(e.side.Reshape(e.ctx))
	e.ok(e.side.Reshape(e.ctx))
	start := e.heads()
	e.fenced("a write to the new table", e.try(e.put(1, 1)).Err)
	e.apply(putChange(e.table, account(1, 1, "x")))
	e.becomeLive()
	e.execute(e.put(2, 2))
	e.wantChanges(e.changesSince(start), putChange(e.table, account(2, 2, "x")))
	e.wantRows(account(1, 1, "x"), account(2, 2, "x"))
}

func retireLive(e *env) {
	e.live()
	e.startCursors()
	e.execute(e.put(1, 1))
	late := e.reopen()
	e.ok(e.side.Retire(e.ctx, true))
	e.ok(e.side.Retire(e.ctx, true))
	late.wantRetired()
	outside := e.open("", e.tables...)
	outside.attempt = 0
	e.wantRow("after Retire", outside.execute(e.balanceOp(record.Add, 1, 1))[0], account(1, 2, "x"))
}

func retireClosed(e *env) {
	e.standby()
	late := e.reopen()
	e.ok(e.side.Retire(e.ctx, false))
	e.ok(e.side.Retire(e.ctx, false))
	late.wantRetired()
	for _, application := range []*env{late, e.open("", e.tables...)} {
		application.attempt = 0
		for _, op := range []record.Op{e.put(1, 1), e.keyOp(record.Get, 1)} {
			err := application.try(op).Err
			e.require(side.Refused(err), "Execute on a retired side: got error %v, want a refusal", err)
		}
	}
	if !e.db.UnreadableOnceRetired {
		e.wantRows()
	}
}

// An abort during the start retires a side that a deposed leader has yet to prepare.
func prepareAfterRetire(e *env) {
	e.unprepared()
	e.ok(e.side.Retire(e.ctx, e.role == side.Source))
	e.wantRetired()
	e.wantFreeForAnother()
}

// The abort comes just after the side has been told that the migration stands.
func prepareOvertaken(e *env) {
	e.unprepared()
	retired := make(chan error, 1)
	retire := sync.OnceFunc(func() { retired <- e.side.Retire(e.ctx, e.role == side.Source) })
	confirm := func(context.Context) error {
		go retire()
		// A side that holds a lock here keeps Retire waiting.
		for patience := time.Now().Add(time.Second); len(retired) == 0 && time.Now().Before(patience); {
			time.Sleep(time.Millisecond)
		}
		return nil
	}
	late, err := e.db.Open(e.ctx, side.Config{URL: e.db.URL, AppUsers: e.db.AppUsers, Migration: e.migration, Tables: e.tables, Confirm: confirm})
	e.ok(err)
	defer late.Close()
	_ = late.Prepare(e.ctx) // It may get in first.
	retire()
	e.ok(<-retired)
	e.wantRetired()
	e.wantFreeForAnother()
}

func (e *env) wantFreeForAnother() {
	e.Helper()
	next := e.open(newMigration(), e.tables...)
	e.ok(next.side.Prepare(e.ctx))
	next.wantFence(e.firstFence())
}

func migrationAfterAbort(e *env) {
	isSource := e.role == side.Source
	if isSource {
		e.live()
		e.startCursors()
		e.execute(e.put(1, 1))
	} else {
		e.copying()
		e.load(1, 0, account(1, 1, "x"))
	}
	e.attempt++
	e.moveFence(e.firstFence().Step)
	e.ok(e.side.Retire(e.ctx, isSource))

	second := e.open(newMigration(), e.tables...)
	second.attempt = 0
	e.ok(second.side.Prepare(e.ctx))
	e.require(len(second.cursors(0)) == 0, "the new migration has the old one's cursors")
	second.startCursors()
	if !isSource {
		second.moveGates(1, side.GateWiped, side.GateOpen)
		second.load(1, 0, account(1, 1, "x"))
	}
	e.wantRetired()
	e.ok(e.side.Retire(e.ctx, isSource))
	second.wantFence(e.firstFence())
	second.wantRows(account(1, 1, "x"))
	if isSource {
		return
	}

	// A gateway that has missed the abort would write by the old mapping.
	wantRefused := func(when string) {
		e.Helper()
		err := e.try(e.put(2, 2)).Err
		e.require(side.Refused(err), "Execute in the name of the aborted migration, %s: got error %v, want a refusal", when, err)
	}
	second.moveGates(1, side.GateClosed, side.GateClean)
	second.becomeLive()
	second.execute(second.put(3, 3))
	wantRefused("after the next one's cutover")
	e.ok(second.side.Retire(e.ctx, true))
	wantRefused("after the next one has finished")
}
