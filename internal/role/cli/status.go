package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
)

const (
	watchPeriod = time.Second
	waitPeriod  = 50 * time.Millisecond
	clearScreen = "\x1b[H\x1b[2J"
	clearLine   = "\r\x1b[K"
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
	return s.Print(status, statusText(status))
}

// Watch prints the status every second until ctx ends, and outlasts any failure
// of the control plane but one at the start.
func (s Session) Watch(ctx context.Context) error {
	for first := true; ; first = false {
		status, err := s.status(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil && first:
			return err
		case err != nil:
			s.Fail(err)
		default:
			s.turnPage()
			if err := s.Print(status, statusText(status)); err != nil {
				return err
			}
		}
		if retry.Sleep(ctx, watchPeriod) != nil {
			return nil
		}
	}
}

func (s Session) turnPage() {
	switch {
	case s.JSON:
	case isTerminal(s.Out):
		fmt.Fprint(s.Out, clearScreen)
	default:
		fmt.Fprintln(s.Out)
	}
}

// showProgress replaces the line of progress, on a terminal only.
func (s Session) showProgress(text string) {
	if isTerminal(s.Err) {
		fmt.Fprint(s.Err, clearLine, text)
	}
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
	var tables int
	for ; ctx.Err() == nil; _ = retry.Sleep(ctx, api.ForTables(waitPeriod, tables)) {
		status, err := s.status(ctx)
		tables = len(status.Tables)
		s.showProgress("")
		switch {
		case err != nil && (ctx.Err() == nil || reasons == nil):
			reasons = []string{err.Error()}
		case err != nil:
		case status.Ready:
			return s.Print(status, fmt.Sprintf("Ready to switch to the %s.", status.Live.Other()))
		case status.Phase == api.Idle:
			return &api.Refusal{Message: "no migration has been started"}
		case status.Phase == api.Halted && !status.Rejoining, slices.Contains([]api.Phase{api.Finishing, api.Finished, api.Aborting, api.Aborted}, status.Phase):
			return &api.Refusal{Message: fmt.Sprintf("the migration is %s, and will not become ready", status.Phase), Reasons: status.Blockers}
		default:
			reasons = slices.Concat(status.Blockers, status.Errors)
			s.showProgress(waitText(status))
		}
	}
	s.showProgress("")
	return &api.Refusal{Message: "not ready after " + human.Duration(time.Since(began).Seconds()), Reasons: reasons}
}
