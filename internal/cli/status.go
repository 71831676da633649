package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/retry"
)

const (
	watchPeriod = time.Second
	waitPeriod  = 50 * time.Millisecond
	barWidth    = 24
	// A node that has been silent for this long is named.
	silentSeconds = 3
	clearScreen   = "\x1b[H\x1b[2J"
)

func (s Session) status(ctx context.Context) (api.Status, error) {
	status, err := api.GetStatus.Do(ctx, s.Control, api.Nothing{})
	status.Blockers = append([]string{}, status.Blockers...)
	return status, err
}

// Status prints the state of the migration.
func (s Session) Status(ctx context.Context) error {
	status, err := s.status(ctx)
	if err != nil {
		return err
	}
	return s.Print(status, statusText(status, pace{}))
}

// Watch prints the status every second until ctx ends, and outlasts any failure
// of the control plane but one at the start.
func (s Session) Watch(ctx context.Context) error {
	var history []sample
	for {
		status, err := s.status(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil && history == nil:
			return err
		case err != nil:
			s.Fail(err)
		default:
			history = append(history[max(len(history)-10, 0):], sample{time.Now(), status})
			if err := s.Print(status, s.pageBreak()+statusText(status, paceOf(history))); err != nil {
				return err
			}
		}
		if retry.Sleep(ctx, watchPeriod) != nil {
			return nil
		}
	}
}

func (s Session) pageBreak() string {
	if file, ok := s.Out.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			return clearScreen
		}
	}
	return "\n"
}

// WaitReady returns once a switch would be accepted. It fails at once if only
// the operator can bring that about. A timeout of 0 is none.
func (s Session) WaitReady(ctx context.Context, timeout time.Duration) error {
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	began := time.Now()
	var reasons []string
	for ; ctx.Err() == nil; _ = retry.Sleep(ctx, waitPeriod) {
		status, err := s.status(ctx)
		switch {
		case err != nil && (ctx.Err() == nil || reasons == nil):
			reasons = []string{err.Error()}
		case err != nil:
		case status.Ready:
			return s.Print(status, fmt.Sprintf("Ready to switch to the %s.", status.Live.Other()))
		case status.Phase == api.Idle:
			return &api.Refusal{Message: "no migration has been started"}
		case slices.Contains([]api.Phase{api.Halted, api.Finishing, api.Finished, api.Aborting, api.Aborted}, status.Phase):
			return &api.Refusal{Message: fmt.Sprintf("the migration is %s, and will not become ready", status.Phase), Reasons: status.Blockers}
		default:
			reasons = slices.Concat(status.Blockers, status.Errors)
		}
	}
	return &api.Refusal{Message: "not ready after " + duration(time.Since(began).Seconds()), Reasons: reasons}
}

type sample struct {
	time time.Time
	api.Status
}

// pace is the fractions of the copy and of the sweep that are done in a second.
type pace struct{ copy, sweep float64 }

func paceOf(history []sample) pace {
	first, last := history[0], history[len(history)-1]
	seconds := max(last.time.Sub(first.time).Seconds(), watchPeriod.Seconds())
	return pace{(last.Copy.Fraction - first.Copy.Fraction) / seconds, (last.Sweep.Fraction - first.Sweep.Fraction) / seconds}
}

func statusText(status api.Status, pace pace) string {
	var lines []string
	add := func(label string, texts ...string) {
		for _, text := range texts {
			lines, label = append(lines, fmt.Sprintf("%-10s %s", label, text)), ""
		}
	}
	add("Migration", fmt.Sprintf("%s (%s)", cmp.Or(status.Name, "none"), status.Phase))
	add("Live", fmt.Sprintf("the %s takes reads and writes", status.Live))
	if !slices.Contains([]api.Phase{api.Idle, api.Finished, api.Aborted}, status.Phase) {
		add("Copy", progressText(status.Copy, pace.copy)+", "+count(status.Copy.Discarded)+" discarded")
		add("Sweep", progressText(status.Sweep, pace.sweep))
		add("Replay", fmt.Sprintf("lag %s, %s in %s, %s of log retained", duration(status.LagSeconds),
			plural(status.Replay.Changes, "change"), plural(status.Replay.Writes, "write"), size(status.RetainedLogBytes)))
		add("Proof", fmt.Sprintf("%s old, %s", duration(status.ProofAgeSeconds), plural(status.Drift, "mismatched key")))
		if status.MaxBytesPerSecond > 0 {
			add("Cap", size(status.MaxBytesPerSecond)+"/s")
		}
		if status.Ready {
			add("Ready", fmt.Sprintf("a switch to the %s would be accepted now", status.Live.Other()))
		}
		add("Blocked", status.Blockers...)
	}
	add("Retrying", status.Errors...)
	add("Nodes", nodesText(status.Nodes)...)
	return strings.Join(lines, "\n")
}

func progressText(p api.Progress, fractionPerSecond float64) string {
	fraction := min(max(p.Fraction, 0), 1)
	filled := int(fraction * barWidth)
	text := fmt.Sprintf("[%s%s] %3d%%", strings.Repeat("#", filled), strings.Repeat("-", barWidth-filled), int(fraction*100))
	if fractionPerSecond > 0 && fraction < 1 {
		text += " (" + duration((1-fraction)/fractionPerSecond) + " left)"
	}
	return fmt.Sprintf("%s  %s, %s", text, plural(p.Rows, "row"), size(p.Bytes))
}

func nodesText(nodes []api.Node) []string {
	roles := map[string]int{}
	var counts, silent []string
	for _, n := range nodes {
		if roles[n.Role]++; n.SilentSeconds >= silentSeconds {
			silent = append(silent, fmt.Sprintf("%s has been silent for %s", n.Name, duration(n.SilentSeconds)))
		}
	}
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		counts = append(counts, fmt.Sprint(roles[role], " ", role))
	}
	return append([]string{cmp.Or(strings.Join(counts, ", "), "none")}, silent...)
}
