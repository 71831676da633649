package cli

import (
	"context"
	"fmt"
	"os"
	"os/user"
	"strings"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/internal/spec"
)

// Session is an operator's line to the control plane.
type Session struct {
	Output
	Control api.Caller
}

// Check prints every problem with a migration file.
func (s Session) Check(ctx context.Context, path string) error {
	return s.submit(ctx, api.Check, path, "The migration can start.")
}

// Start checks a migration file and starts the migration.
func (s Session) Start(ctx context.Context, path string) error {
	return s.submit(ctx, api.Start, path, "Started. Follow it with: tidemark status --watch")
}

func (s Session) submit(ctx context.Context, call api.Call[spec.File, api.CheckReport], path, success string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	file, err := spec.Parse(data, os.LookupEnv)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	report, err := call.Do(ctx, s.Control, *file)
	if err != nil {
		return err
	}
	report.Problems = append([]side.Problem{}, report.Problems...)
	return s.printVerdict(struct {
		OK bool `json:"ok"`
		api.CheckReport
	}{report.OK(), report}, checkText(report, success), report.OK())
}

func checkText(report api.CheckReport, success string) string {
	var text strings.Builder
	problems := 0
	for _, p := range report.Problems {
		label := "warning"
		if !p.Warning {
			label = "problem"
			problems++
		}
		if p.Table != "" {
			label += " in " + p.Table
		}
		fmt.Fprintf(&text, "%s: %s\n", label, p.Text)
		if p.Fix != "" {
			fmt.Fprintf(&text, "    fix: %s\n", strings.ReplaceAll(p.Fix, "\n", "\n         "))
		}
	}
	if report.Tables > 0 {
		fmt.Fprintf(&text, "%s, about %s and %s. Estimated time to ready: %s. One sweep of the proof: %s. One scrub: %s.\n",
			plural(report.Tables, "table"), plural(report.Rows, "row"), size(report.Bytes),
			duration(report.Seconds), duration(report.SweepSeconds), duration(report.ScrubSeconds))
	}
	if problems > 0 {
		return text.String() + "The migration cannot start: " + plural(problems, "problem") + "."
	}
	return text.String() + success
}

// Switch makes a side live, and prints the pause.
func (s Session) Switch(ctx context.Context, request api.SwitchRequest) error {
	request.By = api.Operator(ctx)
	report, err := api.Switch.Do(ctx, s.Control, request)
	switch {
	case err != nil:
		return err
	case report.DryRun:
		return s.Print(report, fmt.Sprintf("A switch to the %s would be accepted now. Nothing was changed.", request.To))
	}
	return s.Print(report, fmt.Sprintf("The %s is live. Writes paused for %s.", report.Live, duration(report.PauseSeconds)))
}

// Operator names who runs the command, as far as the machine can tell.
func Operator() string {
	name := fmt.Sprint("uid ", os.Getuid())
	if account, err := user.Current(); err == nil {
		name = account.Username
	}
	host, _ := os.Hostname()
	return name + "@" + host
}

// Throttle changes the cap on the copy and the proof, or how far they yield to production.
func (s Session) Throttle(ctx context.Context, adjustment api.Adjustment) error {
	var done []string
	switch rate := adjustment.MaxBytesPerSecond; {
	case rate == nil:
	case *rate == 0:
		done = append(done, "The cap is lifted.")
	default:
		done = append(done, fmt.Sprintf("The copy and the proof are capped at %s/s.", size(*rate)))
	}
	switch percent := adjustment.MaxSlowdownPercent; {
	case percent == nil:
	case *percent == 0:
		done = append(done, "The copy and the proof no longer yield to production.")
	default:
		done = append(done, fmt.Sprintf("The copy and the proof may raise production's p99 by %d%%.", *percent))
	}
	return Command(ctx, s, api.Adjust, adjustment, strings.Join(done, " "))
}

// Command makes a call that has no reply, and says that it is done.
func Command[Request any](ctx context.Context, s Session, call api.Call[Request, api.Nothing], request Request, done string) error {
	if _, err := call.Do(ctx, s.Control, request); err != nil {
		return err
	}
	return s.Done(done)
}
