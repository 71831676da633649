// Package precheck finds what stands in a migration's way before it starts, and
// estimates how long it would take. It needs no cluster, and changes nothing.
package precheck

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/core/totals"
)

const (
	checkTimeout = 2 * time.Minute
	openTimeout  = 10 * time.Second
)

// checker gathers every problem that it can, whatever fails.
type checker struct {
	api.CheckReport
	plan plan.Plan
	open side.Opener
	// scrubNodes has the sides that scrub themselves.
	scrubNodes map[side.Role]int
	// replicas is how many copies the target keeps, if it scrubs itself.
	replicas int
	sample   scanSample
	pace     sourcePace
	sizes    []side.Size
	// risks are those of either side's setup.
	risks []side.Problem
}

// Cluster is what an estimate needs to know beside the databases.
type Cluster struct {
	// Slots counts those of all workers.
	Slots int
	// Busy says that the application keeps the source busy.
	Busy bool
}

// Inspect checks a migration file against its databases, and estimates it.
func Inspect(ctx context.Context, open side.Opener, file spec.File, cluster Cluster) (api.CheckReport, plan.Plan) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	c := checker{CheckReport: api.CheckReport{Problems: []side.Problem{}}, plan: plan.Plan{File: file, NamesTakeovers: true, Placement: side.NewPlacement()}, open: open, scrubNodes: map[side.Role]int{}}
	if c.with(ctx, side.Source, func(source side.Side) error { return c.describe(ctx, source) }) {
		c.with(ctx, side.Source, func(source side.Side) error { return c.checkSource(ctx, source) })
	}
	c.with(ctx, side.Target, func(target side.Side) error {
		if target.As.Loader == nil {
			c.Problems = append(c.Problems, side.Problem{Text: "the target is not a document store", Fix: "give target.url a mongodb:// or docstore:// URL"})
			return nil
		}
		problems, err := target.Check(ctx)
		if err == nil {
			err = c.findRisks(ctx, target, problems)
		}
		if target.As.Indexer == nil {
			c.risks, problems = slices.DeleteFunc(c.risks, func(p side.Problem) bool { return p.OfQueries }), append(problems, needlessIndexes(file)...)
		}
		c.Problems = slices.Concat(c.Problems, problems, ruleProblems(target, c.plan.Tables, file.AcceptLost, c.risks))
		if err != nil {
			return err
		}
		return c.arrange(ctx, target)
	})
	c.Takeover = takeovers(c.plan.Tables, c.risks)
	c.estimate(cluster)
	return c.CheckReport, c.plan
}

// needlessIndexes refuses those that a file declares for a target that has none.
func needlessIndexes(file spec.File) (problems []side.Problem) {
	for _, name := range slices.Sorted(maps.Keys(file.Mapping)) {
		if len(file.Mapping[name].Indexes) > 0 {
			problems = append(problems, side.Problem{Table: name, Text: "the mapping declares indexes, and the target has no secondary indexes", Fix: "remove the table's indexes from the mapping"})
		}
	}
	return problems
}

// with opens a side for do, and makes any failure a problem.
func (c *checker) with(ctx context.Context, role side.Role, do func(side.Side) error) bool {
	openCtx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	s, err := c.open(openCtx, c.plan.Config(role))
	if err == nil {
		defer s.Close()
		if scrubber := s.As.Scrubber; scrubber != nil {
			c.scrubNodes[role] = scrubber.ScrubNodes()
			c.replicas = scrubber.ScrubNodes() / s.Layout().Shards
		}
		err = do(s)
	}
	if err != nil {
		c.Problems = append(c.Problems, side.Problem{
			Text: fmt.Sprintf("the %s cannot be checked: %v", role, err),
			Fix:  fmt.Sprintf("correct %s.url, and see that it can be reached from where the check runs: the control nodes, if --control names them", role),
		})
	}
	return err == nil
}

func (c *checker) describe(ctx context.Context, source side.Side) (err error) {
	var problems []side.Problem
	c.plan.Tables, problems, err = Tables(ctx, source, c.plan.File)
	c.Tables, c.Problems = len(c.plan.Tables), slices.Concat(c.Problems, problems, validations(c.plan.Tables))
	if !c.plan.File.Target.BuiltIn() {
		c.Problems = append(c.Problems, mapping.SecondForms(c.plan.Tables)...)
	}
	if err == nil && c.OK() { // A table with a problem would seem to be missing.
		c.Problems = append(c.Problems, totals.Problems(c.plan.Tables, c.plan.File.Sums)...)
	}
	if err == nil {
		problems, err = unmatchedEntries(ctx, source, c.plan.File)
		c.Problems = append(c.Problems, problems...)
	}
	if err == nil && c.Tables == 0 && c.OK() {
		c.Problems = append(c.Problems, side.Problem{Text: "the source has no tables that the file asks for", Fix: "create them, or correct source.url"})
	}
	return err
}

func (c *checker) checkSource(ctx context.Context, source side.Side) error {
	pace := watchPace(ctx, source)
	problems, err := source.Check(ctx)
	// A table that the file asks for is missing only until its own problem, or its family's, is mended.
	problems = slices.DeleteFunc(problems, func(p side.Problem) bool {
		root, _ := c.plan.File.Mapping.RootOf(p.Lacks)
		return p.Lacks != "" && (ProblemOf(c.Problems, p.Lacks) != nil || ProblemOf(c.Problems, root) != nil)
	})
	c.Problems = append(c.Problems, problems...)
	if err == nil {
		err = c.findRisks(ctx, source, problems)
	}
	if err != nil {
		return err
	}
	sizes, err := source.Sizes(ctx)
	c.sizes = sizes
	for _, size := range sizes {
		c.Rows += size.Rows
		c.EmbeddedRows += size.EmbeddedRows
		c.Bytes += size.Bytes
	}
	if err == nil {
		c.sample = takeSample(ctx, source, c.plan.Tables, sizes)
		c.pace = pace()
	}
	return err
}

// findRisks asks a side for its risks. A failure adds nothing to a refusal that is known, such as a missing right, which may be its cause.
func (c *checker) findRisks(ctx context.Context, s side.Side, known []side.Problem) error {
	risks, err := s.Risks(ctx)
	c.risks = append(c.risks, risks...)
	if slices.ContainsFunc(known, func(p side.Problem) bool { return !p.Warning }) {
		return nil
	}
	return err
}
