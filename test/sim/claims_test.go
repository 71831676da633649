package sim

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A pass over a largeTable takes 40 s at full speed, which is longer than finish waits.
const (
	largeTableRows = 40_000_000
	timePerClaim   = time.Microsecond
)

// largeTable is the claims of a table that is too large for a test, as far as the leader sees them.
type largeTable struct {
	mu      sync.Mutex
	claims  side.Claims
	damaged bool
	// mostRows, unless it is 0, is how many rows a step can take before its call times out.
	mostRows int
	// kept is when replay's rows were last given their claims.
	kept time.Time
}

func (l *largeTable) change(do func(*side.Claims)) side.Claims {
	l.mu.Lock()
	defer l.mu.Unlock()
	do(&l.claims)
	return l.claims
}

func (l *largeTable) step(ctx context.Context, rows int, end func(*side.Claims)) (side.Claims, error) {
	if l.mostRows > 0 && rows > l.mostRows {
		<-ctx.Done()
		return side.Claims{}, ctx.Err()
	}
	err := retry.Sleep(ctx, 10*time.Millisecond+time.Duration(rows)*timePerClaim)
	return l.change(func(c *side.Claims) {
		if c.StepRows, c.PassRows = rows, c.PassRows+int64(rows); c.PassRows >= largeTableRows {
			c.PassRows = 0
			end(c)
		}
	}), err
}

func (l *largeTable) KeepClaims(ctx context.Context, _ *record.Table, rows int) (side.Claims, error) {
	if c := l.change(func(c *side.Claims) { c.StepRows, l.kept = 0, time.Now() }); c.Filled {
		return c, nil
	}
	return l.step(ctx, rows, func(c *side.Claims) { c.Filled = true })
}

func (l *largeTable) CheckClaims(ctx context.Context, _ *record.Table, rows int, afresh bool) (side.Claims, error) {
	if afresh {
		l.change(func(c *side.Claims) { c.PassRows = 0 })
	}
	return l.step(ctx, rows, func(c *side.Claims) {
		if c.Checked = time.Now(); l.damaged {
			c.Wrong = []side.WrongClaim{{Key: []byte("[1]"), Rule: "first", Kind: side.ClaimMissing}}
		}
	})
}

func (l *largeTable) MendClaims(context.Context, *record.Table) (side.Claims, error) {
	return l.change(func(c *side.Claims) { c.Wrong, l.damaged = nil, false }), nil
}

func (l *largeTable) play(t *testing.T, script func(*operator)) {
	s := crowded(1)
	s.bytesPerSecond, s.retainedBytes, s.oneLoss, s.claimer = 0, 0, false, l
	for role, options := range s.options {
		options.UniqueIndexes, options.Shards = true, 1
		s.options[role] = options
	}
	if w := playScript(t, 1, s, script); w.violation != "" {
		t.Errorf("%s\n%s", strings.Join(w.story, "\n"), w.violation)
	}
}

func TestClaimsAreFilledInOnATargetTooSlowForWholeSteps(t *testing.T) {
	table := &largeTable{claims: side.Claims{Table: handles, PassRows: largeTableRows - 100_000}, mostRows: 50_000}
	table.play(t, func(o *operator) {
		o.start()
		if !o.awhile(4*time.Minute, o.tend) {
			t.Errorf("the fill has got to %+v", table.change(func(*side.Claims) {}))
		}
	})
}

// A cutover's pause would have to make all that were put off.
func TestReplaysRowsGetTheirClaimsUnderAHold(t *testing.T) {
	table := &largeTable{claims: side.Claims{Table: handles, Filled: true}}
	table.play(t, func(o *operator) {
		wantKept := func(beside string) {
			_ = retry.Sleep(o.ctx, 20*time.Second)
			table.change(func(*side.Claims) {
				if since := time.Since(table.kept); since > 2*time.Second {
					t.Errorf("beside %s no claims were made for %v", beside, since)
				}
			})
		}
		o.start()
		o.insist("get ready", o.tend)
		if _, err := command(o, api.Adjust, api.Adjustment{Hold: new(time.Hour)}); err != nil {
			t.Error(err)
		}
		wantKept("the scrub")
		ctx, cancel := context.WithCancel(o.ctx)
		var verifying sync.WaitGroup
		verifying.Go(func() { _, _ = api.Verify.Do(ctx, o.caller, api.VerifyRequest{}) })
		verifying.Go(func() { _, _ = api.Verify.Do(ctx, o.caller, api.VerifyRequest{}) })
		wantKept("two calls of verify")
		cancel()
		verifying.Wait()
	})
}

func TestClaimsHoldUpACutoverAndFinishButNoRollback(t *testing.T) {
	table := &largeTable{claims: side.Claims{Table: handles}}
	table.play(t, func(o *operator) {
		want := func(refusal string, err error) {
			if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
				t.Errorf("got %v, want %q", err, refusal)
			}
		}
		switchTo := func(to side.Role) error { _, err := command(o, api.Switch, api.SwitchRequest{To: to}); return err }
		tryFinish := func() error { _, err := api.TryFinish.Do(o.ctx, o.caller, api.FinishRequest{}); return err }
		o.start()
		o.insist("begin the fill", func() bool {
			status, _ := o.status()
			return status.Phase == api.Replicating && status.Claims[0].PassRows > 0
		})
		want("being filled in", switchTo(side.Target))
		o.kill(o.process(o.leader()))()
		if !o.awhile(2*largeTableRows*timePerClaim, o.tend) {
			t.Errorf("the fill has got to %+v", table.change(func(*side.Claims) {}))
		}
		want("", switchTo(side.Target))
		want("have not all been checked", tryFinish())

		table.change(func(*side.Claims) { table.damaged = true })
		want("wrong claims", tryFinish())
		o.insist("get ready", o.tend)
		want("", switchTo(side.Source))
		want("wrong claims", switchTo(side.Target))
		if report, err := command(o, api.Repair, api.RepairRequest{}); err != nil || report.MendedClaims != 1 {
			t.Errorf("repair gives %+v, %v", report, err)
		}
		o.insist("get ready", o.tend)
		want("", switchTo(side.Target))
		o.settle()
		o.end()
	})
}
