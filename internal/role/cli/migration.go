package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/user"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
)

// Session is an operator's line to the control plane.
type Session struct {
	Output
	Control api.Caller
}

// Switch makes a side live, and prints the pause.
func (s Session) Switch(ctx context.Context, request api.SwitchRequest) error {
	request.By = api.Operator(ctx)
	report, err := api.Switch.Do(ctx, s.Control, request)
	outcome := fmt.Sprintf("The %s is live. Writes paused for %s.", report.Live, human.Duration(report.PauseSeconds))
	switch {
	case err != nil:
		return err
	case report.DryRun:
		outcome = fmt.Sprintf("A switch to the %s would be accepted now. Nothing was changed.", request.To)
	case report.PauseSeconds == 0:
		outcome = fmt.Sprintf("The %s is live. The control node that timed the pause was lost.", report.Live)
	}
	mismatch := func(m api.Mismatch) string { return fmt.Sprintf("%s  %s  %s  %s", m.Table, m.Key, m.Kind, m.Detail) }
	orphan := func(o api.Orphan) string { return fmt.Sprintf("%s  %s  %s", o.Table, o.Key, o.Detail) }
	return s.Print(report, strings.Join(slices.Concat(
		listedText(report.Drift, mismatch, "mismatched key", "the source opens with its own rows, and the target's go to `tidemark kept`"),
		listedText(report.Orphans, orphan, "orphan", "the source opens with them, and their keys go to `tidemark kept`"),
		listedText(report.Stranded, mismatch, "refused row", "the source opens without these writes, which go to `tidemark stranded`"),
		leftBehindText(report.LeftBehind, report.DryRun),
		each(report.Warnings, func(text string) string { return "Warning: " + text }), []string{outcome},
	), "\n"))
}

func listedText[T any](list api.Listed[T], text func(T) string, noun, fate string) []string {
	if list.Count == 0 {
		return nil
	}
	lines := each(list.First, func(item T) string { return "  " + strings.TrimSpace(text(item)) })
	if more := list.Count - int64(len(lines)); more > 0 {
		lines = append(lines, fmt.Sprintf("  and %s more", human.Count(more)))
	}
	return slices.Insert(lines, 0, fmt.Sprintf("%s: %s.", human.Plural(list.Count, noun), fate))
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
		done = append(done, fmt.Sprintf("The copy and the proof are capped at %s/s.", human.Size(*rate)))
	}
	switch percent := adjustment.MaxSlowdownPercent; {
	case percent == nil:
	case *percent == 0:
		done = append(done, "The copy and the proof no longer yield to production.")
	default:
		done = append(done, fmt.Sprintf("The copy and the proof may raise production's p99 by %d%%.", *percent))
	}
	switch within := adjustment.FinishWithin; {
	case within == nil:
	case *within == 0:
		done = append(done, "The copy and the sweep have no time to end by.")
	default:
		done = append(done, fmt.Sprintf("The copy and the sweep are paced to end within %s.", human.Duration(within.Seconds())))
	}
	switch hold := adjustment.Hold; {
	case hold == nil:
	case *hold == 0:
		done = append(done, "The hold is lifted.")
	default:
		done = append(done, fmt.Sprintf("The copy and the proof stand still for %s. Replay goes on.", human.Duration(hold.Seconds())))
	}
	return Command(ctx, s, api.Adjust, adjustment, strings.Join(done, " "))
}

// History prints the record of who did what, oldest first.
func (s Session) History(ctx context.Context) error {
	events, err := api.GetHistory.Do(ctx, s.Control, api.Nothing{})
	if err != nil {
		return err
	}
	slices.Reverse(events)
	return s.Print(map[string]any{"events": events}, cmp.Or(strings.Join(each(events, eventText), "\n"), "Nothing has happened yet."))
}

// Command makes a call that has no reply, and says that it is done.
func Command[Request any](ctx context.Context, s Session, call api.Call[Request, api.Nothing], request Request, done string) error {
	if _, err := call.Do(ctx, s.Control, request); err != nil {
		return err
	}
	return s.Done(done)
}
