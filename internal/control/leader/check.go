package leader

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/internal/spec"
)

const (
	checkTimeout = 2 * time.Minute
	openTimeout  = 10 * time.Second
	// The estimate assumes that each slot of a worker copies, or sweeps, this much.
	slotRowsPerSecond  = 25_000
	slotBytesPerSecond = 25 << 20
)

// Check implements api.Check.
func (l *Leader) Check(ctx context.Context, file spec.File) (api.CheckReport, error) {
	report, _ := l.check(ctx, file)
	return report, nil
}

// checker gathers every problem that it can, whatever fails.
type checker struct {
	api.CheckReport
	plan plan.Plan
	open side.Opener
}

func (l *Leader) check(ctx context.Context, file spec.File) (api.CheckReport, []*record.Table) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	c := checker{CheckReport: api.CheckReport{Problems: []side.Problem{}}, plan: plan.Plan{File: file}, open: l.steward.Open}
	if c.with(ctx, side.Source, func(source side.Side) error { return c.describe(ctx, source) }) {
		c.with(ctx, side.Source, func(source side.Side) error { return c.checkSource(ctx, source) })
	}
	c.with(ctx, side.Target, func(target side.Side) error {
		if _, ok := target.(side.Loader); !ok {
			c.Problems = append(c.Problems, side.Problem{Text: "the target is not a document store", Fix: "give target.url a mongodb:// or docstore:// URL"})
			return nil
		}
		problems, err := target.Check(ctx)
		c.Problems = append(c.Problems, problems...)
		return err
	})
	_, slots, _ := l.board.Workers()
	if slots == 0 {
		c.Problems = append(c.Problems, side.Problem{Text: "no worker is running", Fix: "start one with `tidemark node worker`", Warning: true})
	}
	c.estimate(max(slots, 1))
	return c.CheckReport, c.plan.Tables
}

// with opens a side for do, and makes any failure a problem.
func (c *checker) with(ctx context.Context, role side.Role, do func(side.Side) error) bool {
	openCtx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	s, err := c.open(openCtx, c.plan.Config(role))
	if err == nil {
		defer s.Close()
		err = do(s)
	}
	if err != nil {
		c.Problems = append(c.Problems, side.Problem{
			Text: fmt.Sprintf("the %s cannot be checked: %v", role, err),
			Fix:  fmt.Sprintf("correct %s.url, and see that the control nodes can reach it", role),
		})
	}
	return err == nil
}

func (c *checker) describe(ctx context.Context, source side.Side) (err error) {
	var problems []side.Problem
	c.plan.Tables, problems, err = describe(ctx, source, c.plan.File)
	c.Tables, c.Problems = len(c.plan.Tables), append(c.Problems, problems...)
	if err == nil && c.Tables == 0 && c.OK() {
		c.Problems = append(c.Problems, side.Problem{Text: "the source has no tables", Fix: "create them, or correct source.url"})
	}
	return err
}

func (c *checker) checkSource(ctx context.Context, source side.Side) error {
	problems, err := source.Check(ctx)
	if c.Problems = append(c.Problems, problems...); err != nil {
		return err
	}
	sizes, err := source.Sizes(ctx)
	for _, size := range sizes {
		c.Rows += size.Rows
		c.Bytes += size.Bytes
	}
	return err
}

func (c *checker) estimate(slots int) {
	c.SweepSeconds = max(float64(c.Rows)/slotRowsPerSecond, float64(c.Bytes)/slotBytesPerSecond) / float64(slots)
	if limit := c.plan.File.MaxBytesPerSecond; limit > 0 {
		c.SweepSeconds = max(c.SweepSeconds, float64(c.Bytes)/float64(limit))
	}
	c.Seconds = 2 * c.SweepSeconds
}
