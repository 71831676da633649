package verify

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
)

// inquiryTime bounds how long an inquiry holds the lane's proof back.
const inquiryTime = 3 * time.Second

// inquiry is about families that an earlier owner of the lane wrote. Only that knew what it had read, so they are
// compared afresh. Hot ones then differ, and as suspects would spoil a switch, so the follower first tries a few itself.
type inquiry struct {
	suspects []plan.Suspect
	tables   map[string]*record.Table
	ends     time.Time
}

// marks reports whether the live side's log gives only marks for a table's embedded rows.
func (c Checker) marks(t *record.Table) bool { return t.Embeds() && c.Direction.Live.As.Catalog != nil }

// inquire finds the families that differ at a first look.
func (c Checker) inquire(ctx context.Context, families []belief) (q inquiry, err error) {
	q.tables = map[string]*record.Table{}
	for _, b := range families {
		q.tables[b.table.Name] = b.table
	}
	c.Accuse = func(_ context.Context, suspects []plan.Suspect) error {
		q.suspects = append(q.suspects, suspects...)
		return nil
	}
	err = (&sieve{c, siftKeys}).siftAll(ctx, families)
	return q, err
}

func (f *Follower) startInquiry(ctx context.Context, q inquiry) error {
	if len(q.suspects) == 0 {
		return nil
	} else if f.inquiry != nil || len(q.suspects) > MaxSuspects {
		return f.checker.Accuse(ctx, q.suspects)
	}
	f.inquiry, q.ends = &q, time.Now().Add(inquiryTime)
	f.Try(q.suspects, func(name string) *record.Table { return q.tables[name] }, func(verdicts []plan.Verdict) {
		q.suspects, q.ends = nil, time.Time{}
		for _, v := range verdicts {
			if v.Kind != plan.Equal {
				q.suspects = append(q.suspects, v.Suspect)
			}
		}
	})
	return nil
}

func (f *Follower) endInquiry(ctx context.Context) error {
	q := f.inquiry
	if q == nil || time.Now().Before(q.ends) {
		return nil
	}
	if f.inquiry = nil; len(q.suspects) == 0 {
		return nil
	}
	return f.checker.Accuse(ctx, q.suspects)
}

// onlyMarked reports whether a version has nothing but embedded rows. Its root may come later in the log, or be gone.
func (c Checker) onlyMarked(b belief) bool {
	if !c.marks(b.table) || !b.Row.Partial() {
		return false
	}
	for i, v := range b.Row.Values(nil, b.table.Own()) {
		if v.State != record.Unchanged && !slices.Contains(b.table.Key, i) {
			return false
		}
	}
	return true
}
