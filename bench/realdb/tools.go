package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/bench"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/node"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/spec"
	"github.com/tidemark/tidemark/internal/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/testbed/pgtest"
	"github.com/tidemark/tidemark/internal/transport"
)

// pauseSettle is how long the workers get to hear of a pause.
const pauseSettle = time.Second

// tool is a migration tool, for one run.
type tool interface {
	// copy starts a migration, and returns once the tool says that the copy is done.
	copy(context.Context) error
	// follow starts a migration, and returns once only the log is left to follow.
	follow(context.Context) error
	pause(ctx context.Context, paused bool) error
	// label says what the tool is, and usage what it has consumed.
	label() string
	usage() (cpuSeconds float64, peakBytes int64)
	// close ends the tool and removes what it made in the source.
	close(context.Context) error
}

// tidemark is a cluster of one control node and some workers.
type tidemark struct {
	bench.Operator
	trial *trial
	dir   string
}

func startTidemark(ctx context.Context, t *trial) (*tidemark, error) {
	dir, err := os.MkdirTemp("", "tidemark-")
	if err != nil {
		return nil, err
	}
	nodes, err := local.Up(ctx, local.Options{Dir: dir, Binary: t.tidemark, Shape: local.Shape{ControlNodes: 1, Workers: t.workers, Replicas: 1}})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	network := &transport.Network{}
	cluster := &bench.Cluster{Network: network, Control: api.NewClient(network, nodes.Control), Local: nodes}
	return &tidemark{Operator: bench.Operator{Cluster: cluster, Say: func(string, ...any) {}}, trial: t, dir: dir}, nil
}

func (m *tidemark) label() string { return "tidemark" }

func (m *tidemark) copy(ctx context.Context) error {
	err := m.Start(ctx, &spec.File{
		Name: "realdb", MaxSlowdownPercent: new(0),
		Source: spec.Endpoint{URL: m.trial.postgres.URL(pgtest.Migrator), AppUsers: []string{pgtest.App}},
		Target: spec.Endpoint{URL: m.trial.target.MigratorURL, AppUsers: []string{mongotest.AppUser}},
	})
	if err == nil {
		_, err = m.Await(ctx, bench.Copied)
	}
	return err
}

func (m *tidemark) ready(ctx context.Context) error {
	_, err := m.Await(ctx, bench.Ready)
	return err
}

func (m *tidemark) follow(ctx context.Context) error {
	if err := m.copy(ctx); err != nil {
		return err
	}
	return m.ready(ctx)
}

func (m *tidemark) pause(ctx context.Context, paused bool) error {
	if err := m.Pause(ctx, paused); err != nil || !paused {
		return err
	}
	return retry.Sleep(ctx, pauseSettle)
}

func (m *tidemark) usage() (cpuSeconds float64, peakBytes int64) {
	for _, n := range m.Local.Nodes {
		cpuSeconds += cpuOf(n.PID)
	}
	_, peaks := bench.NewUsage(m.Cluster).Read()
	return cpuSeconds, peaks[node.Worker]
}

func (m *tidemark) close(ctx context.Context) error {
	defer m.Network.Close()
	_, err := api.Abort.Do(ctx, m.Control, api.Nothing{})
	for status := (api.Status{}); err == nil && status.Phase != api.Aborted; {
		if err = retry.Sleep(ctx, pollPeriod); err == nil {
			status, err = api.GetStatus.Do(ctx, m.Control, api.Nothing{})
		}
	}
	return errors.Join(err, m.Local.Down(), os.RemoveAll(m.dir))
}
