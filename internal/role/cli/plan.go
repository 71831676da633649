package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

const canStart = "The migration can start."

// Planner is an operator's own line to the databases, with no cluster. It only reads.
type Planner struct {
	Output
	Open side.Opener
}

// Init prints a starting migration file for the source's tables. The URLs in
// seed are as the user wrote them, with their variables. Answers is nil if nobody can be asked.
func (p Planner) Init(ctx context.Context, seed spec.File, answers io.Reader) error {
	url, err := spec.ExpandURL(seed.Source.URL, os.LookupEnv)
	if err != nil {
		return fmt.Errorf("--source: %w", err)
	}
	file := seed
	file.Source.URL = url
	tables, problems, err := precheck.Describe(ctx, p.Open, file)
	if err != nil {
		return err
	}
	all := precheck.WithUnfit(tables, problems)
	tools, err := p.askAbout(ctx, spec.LikelyToolTables(all), answers)
	if err != nil {
		return err
	}
	tools = append(spec.ToolTables(all), tools...)
	for _, t := range tools {
		if t.Tool != "" {
			file.ExcludeTables = append(file.ExcludeTables, t.Entry)
		}
	}
	tables = slices.DeleteFunc(tables, func(t *record.Table) bool { return file.Excludes(t.Name) })
	problems = slices.DeleteFunc(problems, func(p side.Problem) bool { return file.Excludes(p.Table) })
	takeovers, err := precheck.Takeovers(ctx, p.Open, file, tables)
	if err != nil {
		problems = append(problems, side.Problem{Text: "the file may lack some of what the application takes over: " + err.Error(), Fix: "run `tidemark check`", Warning: true})
	}
	proposals, err := precheck.Proposals(ctx, p.Open, file, tables)
	if err != nil {
		problems = append(problems, side.Problem{Text: "the file proposes no claims and no tables to embed: " + err.Error(), Fix: "run `tidemark check`", Warning: true})
	}
	fmt.Fprint(p.Err, printable(problemsText(problems)))
	text := string(spec.Starter(seed, tables, tools, takeovers, proposals...))
	return p.Print(map[string]any{"file": text}, strings.TrimSuffix(text, "\n"))
}

// Check prints every problem with a migration file, and estimates the migration
// as if this machine were to run it.
func (p Planner) Check(ctx context.Context, path string) error {
	return p.judge(path, canStart, func(file spec.File) (api.CheckReport, error) {
		report, _ := precheck.Inspect(ctx, p.Open, file, precheck.Cluster{Slots: runtime.NumCPU()})
		return report, nil
	})
}

// Check prints every problem with a migration file.
func (s Session) Check(ctx context.Context, path string) error {
	return s.judge(path, canStart, func(file spec.File) (api.CheckReport, error) { return api.Check.Do(ctx, s.Control, file) })
}

// Start checks a migration file and starts the migration.
func (s Session) Start(ctx context.Context, path string) error {
	return s.judge(path, "Started. Follow it with: tidemark status --watch", func(file spec.File) (api.CheckReport, error) {
		return api.Start.Do(ctx, s.Control, file)
	})
}

// ReadFile reads a migration file, with the variables of this process.
func ReadFile(path string) (spec.File, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return spec.File{}, err
	}
	file, err := spec.Parse(data, os.LookupEnv)
	if err != nil {
		return spec.File{}, fmt.Errorf("%s: %w", path, err)
	}
	return *file, nil
}

func (o Output) judge(path, success string, check func(spec.File) (api.CheckReport, error)) error {
	file, err := ReadFile(path)
	if err != nil {
		return err
	}
	report, err := check(file)
	if err != nil {
		return err
	}
	report.Problems = append([]side.Problem{}, report.Problems...)
	return o.printVerdict(struct {
		OK bool `json:"ok"`
		api.CheckReport
	}{report.OK(), report}, o.listProblems(report.Problems)+checkText(report, success), report.OK())
}

func problemsText(problems []side.Problem) string {
	var text strings.Builder
	for _, p := range problems {
		label := "problem"
		if p.Warning {
			label = "warning"
		}
		if p.Table != "" {
			label += " in " + p.Table
		}
		fmt.Fprintf(&text, "%s: %s\n", label, p.Text)
		if p.Fix != "" {
			fmt.Fprintf(&text, "    fix: %s\n", strings.ReplaceAll(p.Fix, "\n", "\n         "))
		}
	}
	return text.String()
}

func checkText(report api.CheckReport, success string) string {
	var s sheet
	if report.Tables > 0 {
		s.add("Size", fmt.Sprintf("%s, about %s and %s", human.Plural(report.Tables, "table"), human.Plural(report.Rows+report.EmbeddedRows, "row"), human.Size(report.Bytes)))
		s.add("Time", human.Estimate(report.Seconds)+" to ready, and "+human.Estimate(report.SweepSeconds)+" for a full sweep")
		s.add("Latest", human.Estimate(report.LatestSeconds)+" to ready, if a busy source holds the throttle at its floor")
		if len(report.Limits) > 0 {
			s.add("Limit", report.Limits[0].Name)
			s.add("Target", fmt.Sprintf("about %s of documents, and %s on disk with their indexes, for each replica", human.Size(report.DocumentBytes), human.Size(report.DiskBytes)))
			s.add("Log", fmt.Sprintf("the source would keep about %s, and %s more for each hour that replay is stopped, at its present rate",
				human.Size(report.HeldLogBytes), human.Size(3600*report.LogBytesPerSecond)))
		}
		s.add("Scrub", "a pass would take "+human.Estimate(report.ScrubSeconds)+" unhindered, and "+human.Estimate(report.SlowestScrubSeconds)+" at the throttle's floor")
	}
	problems := 0
	for _, p := range report.Problems {
		if !p.Warning {
			problems++
		}
	}
	if problems > 0 {
		success = "The migration cannot start: " + human.Plural(problems, "problem") + "."
	}
	return strings.Join(append(s, success), "\n")
}
