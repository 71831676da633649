package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/test/faults/history"
	"github.com/tidemark/tidemark/test/faults/load"
	"github.com/tidemark/tidemark/test/faults/pair"
	"github.com/tidemark/tidemark/test/faults/site"
)

// isolate runs this program again for each cluster, in namespaces of its own.
func isolate(ctx context.Context, args []string, o options, binary, dir string) error {
	self, err := os.Executable()
	if err == nil && dir == "" {
		dir, err = os.MkdirTemp("", "tidemark-faults")
	}
	if err := errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	if binary == "" {
		binary = filepath.Join(dir, "tidemark")
		if output, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "github.com/tidemark/tidemark/cmd/tidemark").CombinedOutput(); err != nil {
			return fmt.Errorf("build: %w: %s", err, output)
		}
	}
	// Two dozen processes would each otherwise size themselves for the whole machine.
	threads, isolated := 4, pair.Isolated
	if args[0] == "run" || args[0] == "loss" {
		isolated = site.Isolated
	}
	if args[0] == "loss" {
		o.clusters, threads = 1, 8
	}
	fmt.Println("records and logs are in", dir)
	failures := make([]error, o.clusters)
	each(o.clusters, func(i int) {
		seed := fmt.Sprint(o.seed + uint64(i))
		argv := append(append([]string{self}, args...), "-binary", binary, "-seed", seed, "-dir", filepath.Join(dir, "seed-"+seed))
		failures[i] = runLogged(isolated(ctx, argv...), threads, filepath.Join(dir, "seed-"+seed+".log"))
	})
	return errors.Join(failures...)
}

// runLogged prints a command's output when it ends, so that clusters do not interleave.
func runLogged(command *exec.Cmd, threads int, path string) error {
	log, err := os.Create(path)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Env, command.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", threads)), log
	output, err := command.Output()
	if fmt.Printf("%s", output); err != nil {
		return fmt.Errorf("%w: see %s", err, path)
	}
	return nil
}

func inside(ctx context.Context, verb string, o options, binary, dir string) error {
	switch verb {
	case "databases":
		return inMemory(dir, func() error { return onDatabases(ctx, o, binary, dir) })
	case "wave":
		return inMemory(dir, func() error { return waveDrill(ctx, o, binary, dir) })
	case "upgrade":
		return inMemory(dir, func() error { return upgradeDrill(ctx, o, binary, dir) })
	}
	s, err := site.Build(binary, dir)
	if err != nil {
		return err
	}
	op := newOperator(s, binary, dir)
	if verb == "loss" {
		return measureLosses(ctx, op, o)
	}
	return drive(ctx, op, o, func(d *drill) (trouble, error) {
		storm := &storm{drill: d, nemesis: newNemesis(s, o.seed), moments: deck[moment]{all: moments}}
		var err error
		// Every node gets an old disk to go back to.
		for _, n := range s.Nodes {
			if n.Role != node.Worker && n.Role != node.Gateway {
				err = errors.Join(err, n.Pause(), site.BackUp(n), n.Resume())
			}
		}
		return storm, err
	})
}

// drive runs the drill on the built-in engines.
func drive(ctx context.Context, op *operator, o options, makeTrouble func(*drill) (trouble, error)) error {
	if err := op.awaitNodes(ctx); err != nil {
		return err
	}
	return recordDrill(op, o, op.loadConfig(o), func(d *drill) (err error) {
		if err := op.openEngines(ctx, d.load); err != nil {
			return err
		}
		if d.trouble, err = makeTrouble(d); err != nil {
			return err
		}
		return d.run(ctx)
	})
}

// recordDrill records what run does, and checks the record.
func recordDrill(op *operator, o options, config load.Config, run func(*drill) error) (err error) {
	if config.Recorder, err = history.Create(recordIn(op.dir), config.Setup); err != nil {
		return err
	}
	d := &drill{operator: op, options: o, recorder: config.Recorder, load: load.New(config)}
	if err := run(d); err != nil {
		d.recorder.Add(history.Event{Stall: &history.Stall{Time: d.recorder.Now(), What: err.Error()}})
	}
	if err := d.recorder.Close(); err != nil {
		return err
	}
	return check(recordIn(op.dir))
}

func (o *operator) loadConfig(with options) load.Config {
	return load.Config{
		Setup:          history.Setup{Seed: with.seed, Keys: with.keys, Shards: site.Shards, Accounts: accountCount},
		CallsPerSecond: with.rate, ChurnBytesPerSecond: with.churn,
		Gateways: o.Gateways, TLS: o.Application.TLS(), Token: o.Token,
	}
}

// openEngines fills the row store, and gives a load every way to the built-in engines.
func (o *operator) openEngines(ctx context.Context, l *load.Load) error {
	if err := errors.Join(l.FillRowStore(ctx), l.Dial(ctx)); err != nil {
		return err
	}
	return l.UseEngines(ctx, o.Network, o.Source, o.Target)
}
