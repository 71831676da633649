package sidetest

import (
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var claimsPromises = map[side.Role][]promise{side.Target: {
	{"ClaimsAreCompleteOnceSealed", claimsAreCompleteOnceSealed},
	{"ClaimsHoldWithinOneCall", claimsHoldWithinOneCall},
}}

// claimed copies some accounts, whose notes claims keep apart.
func (e *env) claimed(rows ...record.Row) side.Claimer {
	e.Helper()
	if e.open("").side.As.Claimer == nil {
		e.Skip("the side keeps no claims")
	}
	e.rule.Claims = true
	e.copying(e.uniqueAccounts())
	e.load(1, 0, rows...)
	e.moveGates(1, side.GateClosed, side.GateClean)
	return e.side.As.Claimer
}

func (e *env) fillClaims() {
	e.Helper()
	for filled := false; !filled; {
		standing, err := e.side.As.Claimer.KeepClaims(e.ctx, e.table, 1)
		e.ok(err)
		filled = standing.Filled
	}
}

func (e *env) wantNoSeal(why string) {
	e.Helper()
	e.attempt++
	_, err := e.side.MoveFence(e.ctx, 0, side.Fence{Attempt: e.attempt, Step: side.Sealed})
	e.require(err != nil, "the side was sealed %s", why)
	e.moveFence(side.Standby)
}

func (e *env) wantTaken(notes ...string) {
	e.Helper()
	for _, note := range notes {
		e.fails("a second row with note "+note, e.try(rowOp(record.Insert, e.table, account(99, 0, note))).Err, side.ErrInvalid)
	}
}

func claimsAreCompleteOnceSealed(e *env) {
	claimer := e.claimed(account(1, 0, "a"), account(2, 0, "b"), account(3, 0, "c"))
	e.wantNoSeal("before its claims were filled in")
	e.fillClaims()

	// Row 2 takes a value before the lane of row 1 has given it up.
	e.apply(putChange(e.table, account(2, 0, "a")))
	_, err := claimer.KeepClaims(e.ctx, e.table, 100)
	e.ok(err)
	e.wantNoSeal("with one value in two rows")
	e.apply(e.deleteChange(1), putChange(e.table, account(4, 0, "d")))
	standing, err := claimer.CheckClaims(e.ctx, e.table, 100, true)
	e.ok(err)
	e.require(len(standing.Wrong) == 0 && !standing.Checked.IsZero(), "with claims due, the check gives %+v", standing)
	e.becomeLive()
	e.wantTaken("a", "c", "d")
	e.execute(rowOp(record.Insert, e.table, account(5, 0, "b")))

	e.becomeStandby()
	e.apply(putChange(e.table, account(5, 0, "e")), putChange(e.table, account(6, 0, "b")))
	e.becomeLive()
	e.wantTaken("a", "b", "e")

	e.becomeStandby()
	e.moveGates(2, side.GateWiped, side.GateOpen)
	e.load(2, 0, account(7, 0, "a"), account(8, 0, "f"))
	e.moveGates(2, side.GateClosed, side.GateClean)
	e.wantNoSeal("with the claims of an earlier copy")
	e.fillClaims()
	e.becomeLive()
	e.wantTaken("a", "f")
}

func claimsHoldWithinOneCall(e *env) {
	e.claimed(account(1, 0, "a"))
	e.fillClaims()
	e.becomeLive()
	put := func(id int64, note string) record.Op { return rowOp(record.Put, e.table, account(id, 0, note)) }
	txns := []side.Txn{{put(2, "x"), put(3, "a")}, {put(4, "x")}, {put(5, "x")}, {put(1, "y")}, {put(6, "a")}, {put(1, "a")}}
	for i, outcome := range e.side.Execute(e.ctx, e.attempt, txns) {
		e.fails("a transaction of the call", outcome.Err, []error{side.ErrInvalid, nil, side.ErrInvalid, nil, nil, side.ErrInvalid}[i])
	}
	e.wantRows(account(1, 0, "y"), account(4, 0, "x"), account(6, 0, "a"))
	e.wantTaken("a", "x", "y")
}
