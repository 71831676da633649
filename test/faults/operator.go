package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/test/faults/history"
	"github.com/tidemark/tidemark/test/faults/load"
	"github.com/tidemark/tidemark/test/faults/site"
)

const (
	// patience is how long anything may take once faults have healed.
	patience    = 3 * time.Minute
	statusPause = 100 * time.Millisecond
)

// operator runs tidemark's commands, and waits for their effects.
type operator struct {
	*site.Site
	binary, dir string
	// sides is the part of the migration file that names the stores.
	sides string
	// latest is the last status that watch got.
	latest atomic.Pointer[api.Status]
}

func newOperator(s *site.Site, binary, dir string) *operator {
	o := &operator{Site: s, binary: binary, dir: dir, sides: fmt.Sprintf("source: {url: %q}\ntarget: {url: %q}\n%s", s.Source, s.Target, load.Mapping)}
	o.latest.Store(&api.Status{Phase: api.Idle, Live: side.Source})
	return o
}

func (o *operator) command(ctx context.Context, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, o.binary, args...)
	command.Env = append(os.Environ(), "TIDEMARK_CONTROL="+strings.Join(o.Control, ","), "TIDEMARK_TOKEN="+o.Token)
	if o.Credentials != "" {
		command.Args = append(command.Args, "--credentials", o.OperatorCredentials())
	}
	return command
}

// await tries until something succeeds.
func await(ctx context.Context, what string, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var last error
	if retry.Until(ctx, func() (bool, error) {
		err := try(ctx)
		if ctx.Err() == nil || last == nil {
			last = err
		}
		return err == nil, err
	}) != nil {
		return fmt.Errorf("waited in vain for %s: %w", what, last)
	}
	return nil
}

func (o *operator) awaitStatus(ctx context.Context, what string, holds func(api.Status) bool) (status api.Status, err error) {
	err = await(ctx, what, func(ctx context.Context) (err error) {
		if status, err = api.GetStatus.Do(ctx, o.Caller, api.Nothing{}); err == nil && !holds(status) {
			err = fmt.Errorf("the status is %s, with blockers %q and errors %q", status.Phase, status.Blockers, status.Errors)
		}
		return err
	})
	return status, err
}

func (o *operator) awaitReady(ctx context.Context) (api.Status, error) {
	status, err := o.awaitStatus(ctx, "ready", func(s api.Status) bool { return s.Ready || s.Drift > 0 || s.Phase == api.Halted })
	if err == nil && !status.Ready {
		err = fmt.Errorf("the migration needs an operator: %q", status.Blockers)
	}
	return status, err
}

// insist runs a command until it succeeds or the migration is in one of some phases.
func (o *operator) insist(ctx context.Context, done []api.Phase, args ...string) error {
	return await(ctx, args[0], func(ctx context.Context) error {
		output, err := o.command(ctx, args...).CombinedOutput()
		if err == nil {
			return nil
		}
		slog.Info("a command failed", "command", args[0], "output", string(output))
		if status, err := api.GetStatus.Do(ctx, o.Caller, api.Nothing{}); err == nil && slices.Contains(done, status.Phase) {
			return nil
		}
		return fmt.Errorf("%w: %s", err, output)
	})
}

// start starts a migration whose file ends with these settings, and returns its id.
func (o *operator) start(ctx context.Context, settings string) (migration string, err error) {
	file := filepath.Join(o.dir, "migration.yaml")
	if err := os.WriteFile(file, []byte("name: faults\n"+o.sides+settings), 0o600); err != nil {
		return "", err
	}
	if err := o.insist(ctx, []api.Phase{api.Copying, api.Verifying, api.Replicating}, "start", "-f", file); err != nil {
		return "", err
	}
	return o.migration(ctx)
}

// migration returns the id of the migration, once it runs.
func (o *operator) migration(ctx context.Context) (migration string, err error) {
	err = await(ctx, "the migration to run", func(ctx context.Context) error {
		route, err := api.GetRoute.Do(ctx, api.NewClient(o.Network, o.Control), api.RouteRequest{After: -1})
		if migration = route.Migration; err == nil && route.Stage != plan.Running {
			err = fmt.Errorf("it is %q", route.Stage)
		}
		return err
	})
	return migration, err
}

// watch records each change of status until ctx ends.
func (o *operator) watch(ctx context.Context, recorder *history.Recorder) {
	var last string
	for retry.Sleep(ctx, statusPause) == nil {
		status, err := api.GetStatus.Do(ctx, o.Caller, api.Nothing{})
		if err != nil {
			continue
		}
		o.latest.Store(&status)
		s := history.Status{Phase: string(status.Phase), Live: status.Live, Ready: status.Ready, Drift: status.Drift, Damage: len(status.Damage), Wrong: len(status.WrongVersions)}
		// While the migration is not ready, its reasons go on record every ten seconds.
		if summary := fmt.Sprint(s, !s.Ready && recorder.Now()/(10*time.Second)%2 == 0); summary != last {
			last, s.Time, s.Blockers = summary, recorder.Now(), status.Blockers
			recorder.Add(history.Event{Status: &s})
		}
	}
}

func (o *operator) checkRunning() error {
	for _, n := range o.Nodes {
		if pid, err := node.Holder(n.Dir); err != nil || pid == 0 {
			return errors.Join(fmt.Errorf("%s ended by itself: see %s", n.Name, n.LogFile()), err)
		}
	}
	return nil
}

// awaitNodes waits until every node has caught up, but for those that are away.
func (o *operator) awaitNodes(ctx context.Context, away ...*local.Node) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, n := range o.Nodes {
		if !slices.Contains(away, n) {
			group.Go(func() error { return o.CaughtUp(ctx, n) })
		}
	}
	return group.Wait()
}
