package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/retry"
)

const (
	// pauseSettle is how long the workers get to hear of a pause.
	pauseSettle  = time.Second
	statusPeriod = 100 * time.Millisecond
)

// tidemark is a local cluster as `tidemark up` starts it, or one that is running. It is driven through
// its commands alone, so that any release can be measured.
type tidemark struct {
	trial        *trial
	program, dir string
	// observe, if set, is given each status that is read.
	observe func(status)
	// started, if set, runs beside the copy once start has returned.
	started func(context.Context) error
	cluster struct {
		Control, Gateways []string
		Token             string
		Nodes             []node
	}
}

// status is what the benchmark reads of `tidemark status --json`.
type status struct {
	Phase            string
	Ready            bool
	Drift            int64
	LagSeconds       float64 `json:"lag_seconds"`
	Copy, Sweep      progress
	Replay           struct{ Changes int64 }
	Tables           []struct{ Copy progress }
	Blockers, Errors []string
}

type progress struct {
	Limit            string
	Rows             int64
	Fraction         float64
	RemainingSeconds float64 `json:"remaining_seconds"`
}

// node is one of Tidemark's processes. Debug is where it has its metrics.
type node struct {
	Name, Debug string
	PID         int
}

// begun reports whether the status is that of this run's migration.
func (s status) begun() bool { return s.Phase != "idle" && s.Phase != "aborted" }

func startTidemark(ctx context.Context, t *trial, program string) (*tidemark, error) {
	dir, err := os.MkdirTemp("", "tidemark-")
	if err != nil {
		return nil, err
	}
	m := &tidemark{trial: t, program: program, dir: dir}
	if t.running {
		m.cluster.Gateways, m.cluster.Token = t.gateways, os.Getenv("TIDEMARK_TOKEN")
		for _, name := range slices.Sorted(maps.Keys(t.nodes)) {
			m.cluster.Nodes = append(m.cluster.Nodes, node{Name: name, Debug: t.nodes[name]})
		}
		return m, nil
	}
	if _, err := m.run(ctx, slices.Concat([]string{"up", "--dir", dir, "--source-nodes=0", "--target-shards=0", "--detach"}, t.upFlags)...); err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
	if err == nil {
		err = json.Unmarshal(text, &m.cluster)
	}
	if err != nil {
		return nil, errors.Join(err, m.down(ctx))
	}
	return m, nil
}

func (m *tidemark) run(ctx context.Context, args ...string) ([]byte, error) {
	var complaint bytes.Buffer
	command := exec.CommandContext(ctx, m.program, args...)
	if m.cluster.Control != nil {
		command.Env = append(os.Environ(), "TIDEMARK_CONTROL="+strings.Join(m.cluster.Control, ","), "TIDEMARK_TOKEN="+m.cluster.Token)
	}
	command.Stderr = &complaint
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("%s: %w\n%s%s", args[0], err, output, &complaint)
	}
	return output, nil
}

func (m *tidemark) label() string {
	if m.trial.data.embedded {
		return filepath.Base(m.program) + " embedded"
	}
	return filepath.Base(m.program)
}

func (m *tidemark) status(ctx context.Context) (now status, _ error) {
	output, err := m.run(ctx, "status", "--json")
	if err == nil {
		err = json.Unmarshal(output, &now)
	}
	return now, err
}

// await reads the status until done accepts it. Drift, which nobody has made, fails it.
func (m *tidemark) await(ctx context.Context, done func(status) bool) error {
	for last := (status{}); ; {
		now, err := m.status(ctx)
		if err == nil {
			last = now
			last.Tables = nil
		}
		if err == nil && m.observe != nil {
			m.observe(now)
		}
		if err == nil && done(now) {
			return nil
		}
		if err == nil && (now.Drift > 0 || now.Phase == "halted") {
			err = errors.New("the migration cannot go on")
		}
		// Each look starts a process, which takes a third of a core at the shortest period.
		pause := min(max(statusPeriod, time.Duration(now.Copy.RemainingSeconds*float64(time.Second))/8), time.Second)
		if err = errors.Join(err, retry.Sleep(ctx, pause)); err != nil {
			return fmt.Errorf("%w; the last status was %+v", err, last)
		}
	}
}

func (m *tidemark) file() string { return filepath.Join(m.dir, "migration.yaml") }

func (m *tidemark) copy(ctx context.Context) error {
	t, path := m.trial, m.file()
	accepted := "shared_cluster"
	if t.data.partitions > 0 {
		accepted += ", t0.partitions"
	}
	if t.data.jsonb {
		accepted += ", t0.memo.values"
	}
	lines := slices.Clip(t.fileLines)
	if t.data.embedded {
		accepted, lines = accepted+", lines_pkey", append(lines, "mapping: {lines: {embed: {in: t0}}}")
	} else if t.data.lines {
		accepted += ", lines_parent_fkey"
	}
	file := fmt.Sprintf("name: realdb\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, app_users: [%[2]s]}\naccept_lost: [%[5]s]\n%[4]s\n",
		strings.TrimSuffix(t.sourceURL, "?"), t.name, t.targetURL, strings.Join(lines, "\n"), accepted)
	if t.hasClaims() {
		file += "mapping: {\"*\": {claims: true}}\n"
	}
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		return err
	}
	if _, err := m.run(ctx, "start", "-f", path); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	if m.started != nil {
		group.Go(func() error { return m.started(ctx) })
	}
	group.Go(func() error {
		return m.await(ctx, func(s status) bool { return s.Phase != "starting" && s.Phase != "copying" && s.Phase != "halted" })
	})
	return group.Wait()
}

func (m *tidemark) follow(ctx context.Context) error { return m.copy(ctx) }

func (m *tidemark) ready(ctx context.Context) error {
	return m.await(ctx, func(s status) bool { return s.Ready })
}

// flip runs cutover or rollback, once it would be accepted, and returns the pause.
func (m *tidemark) flip(ctx context.Context, verb string) (time.Duration, error) {
	if err := m.ready(ctx); err != nil {
		return 0, err
	}
	var report struct {
		PauseSeconds float64 `json:"pause_seconds"`
	}
	output, err := m.run(ctx, verb, "--json")
	if err == nil {
		err = json.Unmarshal(output, &report)
	}
	return time.Duration(report.PauseSeconds * float64(time.Second)), err
}

// finish compares the sides, which must be at rest, and ends the migration.
func (m *tidemark) finish(ctx context.Context) error {
	err := errors.Join(m.ready(ctx), m.trial.check(ctx))
	if err == nil {
		_, err = m.run(ctx, "finish")
	}
	if m.trial.finished = err == nil; err != nil {
		return err
	}
	return m.await(ctx, func(s status) bool { return s.Phase == "finished" })
}

func (m *tidemark) pause(ctx context.Context, paused bool) error {
	if !paused {
		_, err := m.run(ctx, "resume")
		return err
	}
	if _, err := m.run(ctx, "pause"); err != nil {
		return err
	}
	return retry.Sleep(ctx, pauseSettle)
}

func (m *tidemark) pids() (pids []int) {
	for _, n := range m.cluster.Nodes {
		pids = append(pids, n.PID)
	}
	return pids
}

func (m *tidemark) close(ctx context.Context) error {
	if m.trial.finished {
		return m.down(ctx)
	}
	_, err := m.run(ctx, "abort")
	if err == nil {
		err = m.await(ctx, func(s status) bool { return s.Phase == "aborted" })
	}
	return errors.Join(err, m.down(ctx))
}

func (m *tidemark) down(ctx context.Context) (err error) {
	if !m.trial.running {
		_, err = m.run(context.WithoutCancel(ctx), "down", "--dir", m.dir)
	}
	return errors.Join(err, os.RemoveAll(m.dir))
}
