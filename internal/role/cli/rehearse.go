package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/rehearse"
	"github.com/tidemark/tidemark/internal/core/side"
)

// findingsShown is how many lines of each list the text has.
const findingsShown = 20

// Rehearsal is an operator's line to a scratch database, with no cluster.
type Rehearsal struct {
	Planner
	// Path is the migration file's, and Database the name of the scratch database.
	Path, Database string
	OpenScratch    func(ctx context.Context, target side.Config, name string) (rehearse.Scratch, error)
}

// with opens the scratch database, for the file's tables if they are needed.
func (r Rehearsal) with(ctx context.Context, needsTables bool, use func(*plan.Plan, rehearse.Scratch) error) error {
	file, err := ReadFile(r.Path)
	if err != nil {
		return err
	}
	p := &plan.Plan{File: file}
	if needsTables {
		var problems []side.Problem
		if p.Tables, problems, err = precheck.Describe(ctx, r.Open, file); err != nil {
			return err
		}
		if problems = slices.DeleteFunc(problems, func(p side.Problem) bool { return p.Warning }); len(problems) > 0 {
			return fmt.Errorf("some tables cannot be migrated as the file has them:\n%s", strings.TrimSpace(problemsText(problems)))
		} else if len(p.Tables) == 0 {
			return errors.New("the source has no tables that the file asks for")
		}
	}
	scratch, err := r.OpenScratch(ctx, p.Config(side.Target), r.Database)
	if err != nil {
		return err
	}
	defer scratch.Close()
	return use(p, scratch)
}

// Fill copies a sample, and prints the estimates.
func (r Rehearsal) Fill(ctx context.Context, o rehearse.Options) error {
	return r.with(ctx, true, func(p *plan.Plan, scratch rehearse.Scratch) error {
		source, err := r.Open(ctx, p.Config(side.Source))
		if err != nil {
			return err
		}
		defer source.Close()
		report, err := rehearse.Fill(ctx, source, p.Tables, scratch, o)
		if err != nil {
			return err
		}
		var s sheet
		s.add("Sample", fmt.Sprintf("%s of about %s, and %s that they refer to; %d of %s whole",
			human.Plural(report.SampledRows, "row"), human.Count(report.Rows), human.Count(report.ParentRows), report.WholeTables, human.Plural(report.Tables, "table")))
		s.add("Time", human.Estimate(report.Seconds)+" to ready with workers like this machine, and no throttle")
		s.add("Steps", strings.Join(each(report.Steps, func(step rehearse.Step) string { return step.Name + " " + human.Duration(step.Estimated) }), ", "))
		s.add("Target", fmt.Sprintf("about %s of documents, and %s on disk with their indexes, for each replica", human.Size(report.DocumentBytes), human.Size(report.DiskBytes)))
		next := fmt.Sprintf("Run the application's tests on the database %s. Then run this command with --review, and last with --remove.", r.Database)
		return r.printVerdict(report, strings.Join(slices.Concat(s, findingsText(report.Unfit, "The target cannot hold"), warningsText(report.Warnings), []string{next}), "\n"), report.Unfit.Count == 0)
	})
}

// Review prints what would not come back, and the scans. It fails over the first alone.
func (r Rehearsal) Review(ctx context.Context) error {
	return r.with(ctx, true, func(p *plan.Plan, scratch rehearse.Scratch) error {
		review, err := rehearse.Inspect(ctx, p.Tables, scratch)
		if err != nil {
			return err
		}
		lines := findingsText(review.Stuck, "A rollback would be held up by")
		if lines == nil {
			lines = []string{fmt.Sprintf("All would come back: %s.", human.Plural(review.Documents, "document"))}
		}
		if len(review.Scans) == 0 {
			lines = append(lines, "No query has scanned a collection.")
		} else {
			lines = append(append(lines, "These have scanned a whole collection. Declare an index in mapping.TABLE.indexes for each that is frequent:"),
				firstLines(each(review.Scans, func(s rehearse.Scan) string {
					return fmt.Sprintf("%s  %s  %s", s.Collection, human.Plural(s.Times, "time"), s.Query)
				}), len(review.Scans))...)
		}
		if len(review.Unchecked) > 0 {
			lines = append(append(lines, "These foreign keys were not checked:"), firstLines(review.Unchecked, len(review.Unchecked))...)
		}
		return r.printVerdict(review, strings.Join(append(lines, warningsText(review.Warnings)...), "\n"), review.Stuck.Count == 0)
	})
}

// Remove drops the scratch database. It needs no source.
func (r Rehearsal) Remove(ctx context.Context) error {
	return r.with(ctx, false, func(_ *plan.Plan, scratch rehearse.Scratch) error {
		removed, err := scratch.Remove(ctx)
		if err != nil {
			return err
		} else if !removed {
			return r.Done(fmt.Sprintf("There is no database %s.", r.Database))
		}
		return r.Done(fmt.Sprintf("The database %s is removed.", r.Database))
	})
}

func findingsText(found rehearse.Findings, heading string) []string {
	if found.Count == 0 {
		return nil
	}
	lines := each(found.First, func(f rehearse.Finding) string {
		return strings.TrimSpace(f.Table+" "+string(f.Key)) + ": " + f.Problem
	})
	return append([]string{fmt.Sprintf("%s these %s:", heading, human.Count(found.Count))}, firstLines(lines, found.Count)...)
}

// firstLines indents the first of so many items.
func firstLines(lines []string, count int) []string {
	lines = each(lines[:min(len(lines), findingsShown)], func(line string) string { return "  " + strings.TrimSpace(line) })
	if more := count - len(lines); more > 0 {
		lines = append(lines, fmt.Sprintf("  and %s more; see --json", human.Count(more)))
	}
	return lines
}

func warningsText(warnings []string) []string {
	return each(warnings, func(text string) string { return "Warning: " + text })
}
