package sidetest

import "github.com/tidemark/tidemark/internal/core/side"

var standingPromises = []promise{
	{"StandingFollowsTheFence", standingFollowsFence},
	{"StandingIsOfOneMigration", standingOfOneMigration},
	{"LatestDepositOutlastsTheFinish", latestDepositOutlastsFinish},
}

// wantStanding checks that every shard has a fence and nothing unfinished, and that one which can tell names an occupant.
func (e *env) wantStanding(fence side.Fence, occupant string) {
	e.Helper()
	for shard := range e.layout.Shards {
		got, err := e.side.Standing(e.ctx, shard)
		e.ok(err)
		e.require(got.Fence == fence && !got.Unfinished, "shard %d has the standing %+v, want the fence %v and nothing unfinished", shard, got, fence)
		e.require(got.PlanRevision == 0, "shard %d has revision %d of the plan, which nobody named", shard, got.PlanRevision)
		e.require(got.Occupant != nil || !e.layout.Direct, "shard %d cannot tell its occupant, and applications reach it by themselves", shard)
		e.require(got.Occupant == nil || got.Occupant.Migration == occupant, "shard %d has the occupant %+v, want %q", shard, got.Occupant, occupant)
	}
}

func standingFollowsFence(e *env) {
	e.unprepared()
	e.wantStanding(side.Fence{}, "")
	e.ok(e.side.Prepare(e.ctx))
	e.wantStanding(e.firstFence(), e.migration)
	if e.role == side.Source {
		e.becomeStandby()
	} else {
		e.moveGates(1, side.GateWiped, side.GateOpen, side.GateClosed, side.GateClean)
	}
	e.reopen().wantStanding(side.Fence{Attempt: e.attempt, Step: side.Standby}, e.migration)
	e.becomeLive()
	e.wantStanding(side.Fence{Attempt: e.attempt, Step: side.Live}, e.migration)
	e.ok(e.side.Retire(e.ctx, true))
	for shard := range e.layout.Shards {
		got, err := e.side.Standing(e.ctx, shard)
		e.ok(err)
		e.require(!got.Unfinished && (!got.Prepared() || got.Fence.Step == side.Retired), "shard %d has left the migration, and has the standing %+v", shard, got)
	}
}

func standingOfOneMigration(e *env) {
	e.standby()
	e.open(newMigration(), e.tables...).wantStanding(side.Fence{}, e.migration)
}

func latestDepositOutlastsFinish(e *env) {
	e.standby()
	holder := e.side.As.Holder
	if holder == nil {
		e.Skip("the side is no Holder")
	}
	deposit := func(order uint64, sealed, want string) {
		e.Helper()
		e.ok(holder.Deposit(e.ctx, order, []byte(sealed)))
		found, err := holder.Deposits(e.ctx)
		e.ok(err)
		e.require(string(found[e.migration]) == want, "after a deposit of order %d the side has %q, want %q", order, found, want)
	}
	deposit(2, "first", "first")
	deposit(2, "again", "again")
	deposit(1, "late", "again")
	if e.role == side.Target {
		e.becomeLive()
	}
	e.ok(e.side.Retire(e.ctx, e.role == side.Target))
	deposit(1, "late", "again")
	deposit(3, "after the end", "after the end")
}
