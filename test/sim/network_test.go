package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
)

const (
	latencyLeast = 100 * time.Microsecond
	latencyMost  = 4 * time.Millisecond
	// A call that gets no answer fails within lossNoticed, as by a keepalive.
	lossNoticed = time.Second
)

var (
	errNoAnswer = errors.New("the call got no answer")
	errDown     = errors.New("the process is down")
)

// message is a call on its way.
type message struct {
	from       *process
	to, method string
	// detail tells the call from others that a process makes at the same instant.
	detail string
	// lasting marks a call that may still land after its caller has given up.
	lasting bool
}

func (m message) String() string {
	return fmt.Sprintf("%s -> %s %s %s", m.from.life, m.to, m.method, m.detail)
}

// steers reports whether the call is a step of a switch, or another decision.
func (m message) steers() bool {
	return m.method == "MoveFence" || m.method == "SetCursors" || m.method == "Commit" && strings.HasSuffix(m.detail, `state"`)
}

type fate int

const (
	prompt fate = iota
	slowRequest
	slowReply
	lostRequest
	lostReply
	late
	repeated
)

func (w *world) fateOf(m message, d *dice) fate {
	switch severed := w.severed.Load(); {
	case m.from.cutOff.Load() || severed != nil && (*severed)(m):
		return lostRequest
	case !w.stormy.Load():
		return prompt
	case d.chance(w.faultRate) || m.steers() && d.chance(4*w.faultRate):
		w.count("messages slow, lost or late", 1)
		return pick(d, slowRequest, slowReply, lostRequest, lostReply, late)
	case m.lasting && d.chance(4*w.faultRate):
		w.count("messages repeated", 1)
		return repeated
	}
	return prompt
}

// carry takes a call to its destination and the reply back. What becomes of it
// follows from the seed, its name and the time.
func (w *world) carry(ctx context.Context, m message, deliver func(context.Context) error) (err error) {
	if ambush := w.ambush.Load(); ambush != nil {
		(*ambush)(m)
	}
	if !m.from.awake() {
		return errDown
	}
	d := newDice(w.seed+uint64(time.Since(w.began))<<20, m.from.life, m.to, m.method, m.detail)
	w.fingerprint.Add(d.next())
	if *showCalls {
		deliver = w.traced(m, deliver)
	}
	fate := w.fateOf(m, d)
	if m.lasting && (fate == late || fate == repeated) {
		w.deliverLate(d, deliver)
	}
	if fate == lostRequest || fate == late {
		return w.noAnswer(ctx, m, d)
	}
	there := d.between(latencyLeast, latencyMost)
	if fate != slowRequest {
		time.Sleep(there)
	} else if err := retry.Sleep(ctx, d.between(latencyMost, time.Second)); err != nil {
		return errors.Join(errNoAnswer, err)
	}
	err = deliver(ctx)
	switch {
	case fate == lostReply:
		return w.noAnswer(ctx, m, d)
	case fate == slowReply && retry.Sleep(ctx, d.between(latencyMost, time.Second)) != nil:
		return errors.Join(errNoAnswer, ctx.Err())
	case d.chance(0.3):
		time.Sleep(d.between(latencyLeast, latencyMost))
	}
	if !m.from.awake() {
		return errDown
	}
	return err
}

func (w *world) noAnswer(ctx context.Context, m message, d *dice) error {
	err := retry.Sleep(ctx, d.between(latencyMost, lossNoticed))
	m.from.awake()
	return errors.Join(errNoAnswer, err)
}

// deliverLate delivers a call after a while, or just after the next milestone.
func (w *world) deliverLate(d *dice, deliver func(context.Context) error) {
	delay, further, milestone := d.between(10*time.Millisecond, 30*time.Second), d.between(latencyLeast, 300*time.Millisecond), w.nextMilestone()
	w.running.Go(func() {
		select {
		case <-time.After(delay):
		case <-milestone:
		case <-w.ctx.Done():
		}
		if w.sleep(further) {
			_ = deliver(w.ctx)
		}
	})
}

func (w *world) traced(m message, deliver func(context.Context) error) func(context.Context) error {
	sent := time.Since(w.began)
	return func(ctx context.Context) error {
		err := deliver(ctx)
		w.tell("    %v (sent %.6f): %v", m, sent.Seconds(), err)
		return err
	}
}

// sideCallsThatLast are the calls that change a side, less the application's.
var sideCallsThatLast = map[string]bool{
	"Apply": true, "Load": true, "MoveFence": true, "MoveGates": true, "SetCursors": true, "AppendSpool": true, "CloseSpool": true, "DropSpool": true,
	"Prepare": true, "Reshape": true, "Retire": true, "OpenLog": true, "RenewLog": true, "DropLog": true,
}

func (w *world) sideHook(role side.Role) memside.Hook {
	return func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
		from := w.processOf(call.Process)
		if from == nil {
			return deliver(ctx)
		}
		m := message{from: from, to: string(role), method: call.Method, detail: detailOf(call), lasting: sideCallsThatLast[call.Method]}
		if refuse := w.refuse.Load(); refuse != nil {
			if err := (*refuse)(ctx, m); err != nil {
				return err
			}
		}
		// A lane may hear that its batch was taken, whatever becomes of the answer.
		var taken atomic.Pointer[func()]
		defer taken.Store(nil)
		if batch, ok := call.Request.(side.Batch); ok && batch.Taken != nil {
			taken.Store(&batch.Taken)
		}
		return w.carry(ctx, m, func(ctx context.Context) error {
			// The application has stopped using a table before it is dropped.
			if txn, ok := call.Request.(side.Txn); ok && slices.Contains(w.guestsThatAre(dropped), txn[0].Table.Name) {
				return side.ErrInvalid
			}
			err := deliver(ctx)
			if rejected, ok := errors.AsType[*side.RejectedError](err); ok {
				w.oracle.rejected(rejected.Rows)
			} else if tell := taken.Swap(nil); tell != nil && err == nil {
				(*tell)()
			}
			return err
		})
	}
}

func detailOf(call memside.Call) string {
	shard := strconv.Itoa(call.Shard)
	switch r := call.Request.(type) {
	case side.Batch:
		return "lane " + strconv.Itoa(r.Lane.Stream) + "." + strconv.Itoa(r.Lane.Index) + " to " + strconv.FormatUint(r.To.Position.Commit, 10)
	case side.SpoolAppend:
		return "stream " + strconv.Itoa(r.Stream)
	case side.Load:
		return shard + " " + r.Table.Name + " " + strconv.Itoa(idOf(r.Entries[0].Key))
	case side.LookupRequest:
		sum := 0
		for _, key := range r.Keys {
			sum += 1 << idOf(key)
		}
		return r.Table.Name + " " + strconv.FormatInt(int64(sum), 2)
	case side.ScanRequest:
		return r.Table.Name + " " + strconv.Itoa(idOf(r.Range.From))
	case side.LogRequest:
		return shard + "." + strconv.Itoa(r.Slice.Part)
	case side.Fence, side.Gate:
		return fmt.Sprint(shard, " ", r)
	}
	return shard
}
