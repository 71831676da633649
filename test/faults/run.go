package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/node"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/test/faults/history"
	"github.com/tidemark/tidemark/test/faults/load"
	"github.com/tidemark/tidemark/test/faults/site"
)

// isolate runs this program again for each cluster, in namespaces of its own.
func isolate(ctx context.Context, args []string, o options, binary, dir string) error {
	self, err := os.Executable()
	if err == nil && dir == "" {
		dir, err = os.MkdirTemp("", "tidemark-faults")
	}
	if err != nil {
		return err
	}
	if binary == "" {
		binary = filepath.Join(dir, "tidemark")
		if output, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "github.com/tidemark/tidemark/cmd/tidemark").CombinedOutput(); err != nil {
			return fmt.Errorf("build: %w: %s", err, output)
		}
	}
	// Two dozen processes would each otherwise size themselves for the whole machine.
	threads := 4
	if args[0] == "loss" {
		o.clusters, threads = 1, 8
	}
	fmt.Println("records and logs are in", dir)
	failures := make([]error, o.clusters)
	each(o.clusters, func(i int) {
		seed := fmt.Sprint(o.seed + uint64(i))
		argv := append(append([]string{self}, args...), "-binary", binary, "-seed", seed, "-dir", filepath.Join(dir, "seed-"+seed))
		failures[i] = runLogged(site.Isolated(ctx, argv...), threads, filepath.Join(dir, "seed-"+seed+".log"))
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
	s, err := site.Build(binary, dir)
	if err != nil {
		return err
	}
	op := &operator{Site: s, binary: binary, dir: dir}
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

// drive records a drill, and checks the record.
func drive(ctx context.Context, op *operator, o options, makeTrouble func(*drill) (trouble, error)) error {
	if err := op.awaitNodes(ctx); err != nil {
		return err
	}
	config := op.loadConfig(o)
	recorder, err := history.Create(recordIn(op.dir), config.Setup)
	if err != nil {
		return err
	}
	op.latest.Store(&api.Status{Phase: api.Idle, Live: side.Source})
	d := &drill{operator: op, options: o, recorder: recorder}
	config.Recorder = recorder
	d.load, err = load.Open(ctx, config)
	if err == nil {
		d.trouble, err = makeTrouble(d)
	}
	if err == nil {
		err = d.run(ctx)
	}
	if err != nil {
		recorder.Add(history.Event{Stall: &history.Stall{Time: recorder.Now(), What: err.Error()}})
	}
	if err := recorder.Close(); err != nil {
		return err
	}
	return check(recordIn(op.dir))
}

func (o *operator) loadConfig(with options) load.Config {
	return load.Config{
		Setup: history.Setup{Seed: with.seed, Keys: with.keys, Shards: site.Shards}, CallsPerSecond: with.rate, ChurnBytesPerSecond: with.churn,
		Gateways: o.Gateways, URLs: map[side.Role]string{side.Source: o.Source, side.Target: o.Target},
		Network: o.Network, Application: o.Application,
	}
}
