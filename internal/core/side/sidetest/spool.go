package sidetest

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var spoolPromises = map[side.Role][]promise{
	side.Source: {
		{"SpoolAppendsUnderACursorAndTrims", spoolAppends},
		{"SpoolObeysTheFenceAndOutlastsARescue", spoolObeysFence},
	},
	side.Target: {{"EveryHorizonCutsBetweenTransactions", horizonsAreWhole}},
}

// appendOf returns an append to one of two streams. Its parcel and its note have its number.
func appendOf(epoch uint64, stream int, number uint64, horizon side.Stamp) side.SpoolAppend {
	text := []byte{0, byte(number)}
	return side.SpoolAppend{Epoch: epoch, Stream: stream, Streams: 2, To: side.SpoolHead{Appends: number, Horizon: horizon, Note: text}, Data: bytes.Repeat(text, 1<<16)}
}

func (e *env) spooling() side.Spooler {
	if e.standby(); e.side.As.Spooler == nil {
		e.Skip("the side keeps no spool")
	}
	return e.side.As.Spooler
}

func (e *env) append(a side.SpoolAppend, wantCut, highest side.Stamp) {
	e.Helper()
	got, err := e.side.As.Spooler.AppendSpool(e.ctx, a)
	e.ok(err)
	e.require(got == side.Horizons{Cut: wantCut, Highest: highest}, "the horizons are %v, want %d to %d", got, wantCut, highest)
}

func (e *env) appendError(a side.SpoolAppend) error {
	_, err := e.side.As.Spooler.AppendSpool(e.ctx, a)
	return err
}

func (e *env) wantParcels(epoch uint64, stream int, want ...uint64) {
	e.Helper()
	var got []uint64
	for from := uint64(0); ; {
		parcel, err := e.side.As.Spooler.ReadSpool(e.ctx, epoch, stream, from)
		if e.ok(err); len(parcel.Data) == 0 {
			break
		}
		e.require(bytes.Equal(parcel.Data, appendOf(epoch, stream, parcel.Number, 0).Data), "parcel %d has other bytes than it was given", parcel.Number)
		got, from = append(got, parcel.Number), parcel.Number+1
	}
	e.require(slices.Equal(got, want), "stream %d has the parcels %v, want %v", stream, got, want)
}

func spoolAppends(e *env) {
	const late = 1<<63 + 7
	e.spooling()
	e.append(appendOf(1, 0, 1, late), 0, late)
	e.append(appendOf(1, 1, 1, 5), 5, late)
	e.append(appendOf(1, 1, 2, late+1), late, late+1)
	e.fails("an append made twice", e.appendError(appendOf(1, 0, 1, 9)), side.ErrCursorMoved)
	e.fails("an append made early", e.appendError(appendOf(1, 1, 4, 9)), side.ErrCursorMoved)
	e.append(appendOf(1, 1, 3, late+1), late, late+1)
	hollow := appendOf(1, 1, 4, late+2)
	hollow.Data, hollow.TrimFrom, hollow.TrimTo = nil, 2, 3
	e.append(hollow, late, late+2)
	other := e.reopen()
	other.wantParcels(1, 0, 1)
	other.wantParcels(1, 1, 1, 3)
	state, err := other.side.As.Spooler.Spool(e.ctx, 1)
	e.ok(err)
	first, second := state.Heads[0], state.Heads[1]
	e.require(first.Note[1] == 1 && second.Appends == 4 && second.Horizon == late+2 && bytes.Equal(second.Note, hollow.To.Note), "the heads are %v", state.Heads)

	e.append(appendOf(3, 1, 1, 5), 0, 5)
	e.wantParcels(1, 0)
	e.wantParcels(3, 1, 1)
	e.fails("an append of an earlier epoch", e.appendError(appendOf(1, 0, 1, 9)), side.ErrCursorMoved)
}

func spoolObeysFence(e *env) {
	spooler := e.spooling()
	e.attempt++
	e.ok(spooler.CloseSpool(e.ctx, e.attempt))
	e.fenced("an append to a closed spool", e.appendError(appendOf(1, 0, 1, 9)))
	e.moveFence(side.Standby)
	e.ok(spooler.CloseSpool(e.ctx, e.attempt)) // late
	e.append(appendOf(1, 0, 1, 9), 0, 9)

	e.attempt++
	e.moveFence(side.Sealed)
	e.fenced("an append after the seal", e.appendError(appendOf(1, 0, 2, 9)))
	e.ok(spooler.CloseSpool(e.ctx, e.attempt))
	e.moveFence(side.Live)
	e.wantParcels(1, 0, 1)
	e.ok(spooler.DropSpool(e.ctx, 1))
	e.wantParcels(1, 0)
}

// horizonsAreWhole has rival writers each add 1 to two accounts at a time, while every stream is read.
func horizonsAreWhole(e *env) {
	const writers, each, ids = 4, 15, 8
	if e.live(); !e.layout.Stamped {
		e.Skip("the side gives no stamps")
	}
	for id := range int64(ids) {
		e.execute(e.put(id, 0))
	}
	var logs []*checkedLog
	for stream, head := range e.heads() {
		logs = append(logs, e.openLog(side.LogRequest{Stream: stream, After: head, Stamps: &side.Stamping{}}))
		defer logs[len(logs)-1].Close()
	}
	e.ok(errors.Join(race(writers, func(writer int) (err error) {
		for n := 0; n < each && err == nil; n++ {
			a := int64(writer+n) % (ids / 2)
			if err = e.try(e.balanceOp(record.Add, a, 1), e.balanceOp(record.Add, ids/2+int64(n)%(ids/2), 1)).Err; errors.Is(err, side.ErrBlocked) {
				n, err = n-1, nil
			}
		}
		return err
	})...))
	var changes []side.Change
	for _, log := range logs {
		log.reach(e.head(log.request.Stream))
		changes = append(changes, log.changes...)
	}
	// The two halves of the accounts have equal sums after each transaction, and each balance only rises.
	slices.SortStableFunc(changes, func(a, b side.Change) int { return int(a.Order - b.Order) })
	balances, stamps, surplus, total := map[string]int64{}, map[uint64]side.Stamp{}, int64(0), int64(0)
	for i, c := range changes {
		rise := balanceOf(c.Row) - balances[string(c.Key)]
		e.require(rise > 0, "a row's later version has the lower stamp")
		if balances[string(c.Key)], total = balanceOf(c.Row), total+rise; bytes.Compare(c.Key, e.key(ids/2)) < 0 {
			rise = -rise
		}
		surplus += rise
		e.require(surplus == 0 || i+1 < len(changes) && changes[i+1].Order == c.Order, "the changes up to a stamp have half a transaction")
		e.require(c.Txn != 0 && (stamps[c.Txn] == 0 || stamps[c.Txn] == c.Order), "transaction %d has the stamps %d and %d", c.Txn, stamps[c.Txn], c.Order)
		stamps[c.Txn] = c.Order
	}
	e.require(total == 2*writers*each, "the logs add %d, want %d", total, 2*writers*each)
	for _, log := range logs {
		for log.horizon < changes[len(changes)-1].Order {
			log.next()
		}
	}
	e.execute(e.balanceOp(record.Add, 0, 1), e.balanceOp(record.Add, ids-1, 1))
	for _, log := range logs {
		log.reach(e.head(log.request.Stream))
	}
}
