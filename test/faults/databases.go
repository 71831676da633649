package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/test/faults/load"
	"github.com/tidemark/tidemark/test/faults/pair"
	"github.com/tidemark/tidemark/test/faults/site"
)

// noEngines are up's flags for PostgreSQL and MongoDB.
var noEngines = []string{"--source-nodes", "0", "--target-shards", "0"}

// inMemory gives a run a disk in memory, and keeps the logs from there.
func inMemory(dir string, run func() error) error {
	disk := filepath.Join(dir, "disk")
	if err := pair.Prepare(disk); err != nil {
		return err
	}
	return errors.Join(run(), pair.SaveLogs(disk, dir))
}

// up starts or resumes the run's local cluster, and returns its operator.
func up(ctx context.Context, binary, dir string, flags ...string) (*operator, error) {
	home := filepath.Join(os.TempDir(), "cluster")
	if output, err := exec.CommandContext(ctx, binary, append([]string{"up", "--detach", "--dir", home}, flags...)...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("up: %w: %s", err, output)
	}
	c, err := local.Open(home)
	if err != nil {
		return nil, err
	}
	s, err := site.Open(c)
	return newOperator(s, binary, dir), err
}

// useEtcd restarts the control nodes, before any migration, on an etcd cluster that is not their own.
func useEtcd(c *local.Cluster) ([]*pair.EtcdMember, error) {
	members, err := pair.StartEtcd()
	var urls []string
	for _, m := range members {
		urls = append(urls, m.URL)
	}
	err = errors.Join(err, c.Down())
	for _, n := range c.Role(node.Control) {
		for _, flag := range []string{"--peer-listen", "--peers"} {
			at := slices.Index(n.Argv, flag)
			n.Argv = slices.Delete(n.Argv, at, at+2)
		}
		n.Argv = append(n.Argv, "--etcd", strings.Join(urls, ","))
	}
	for _, n := range c.Nodes {
		err = errors.Join(err, n.Start())
	}
	return members, err
}

// onDatabases runs the drill on PostgreSQL and MongoDB.
func onDatabases(ctx context.Context, o options, binary, dir string) error {
	p, err := pair.Start(ctx, o.shards, o.members, o.sole)
	if err == nil && o.standby {
		err = p.AddStandby(ctx)
	}
	if err != nil {
		return err
	}
	op, err := up(ctx, binary, dir, noEngines...)
	if err != nil {
		return err
	}
	if op.sides = p.Sides(); o.embedded {
		op.sides = p.Sides(load.CoinsRule) + load.CoinsFile
	}
	var etcd []*pair.EtcdMember
	if o.etcd {
		etcd, err = useEtcd(op.Cluster)
	}
	if err := errors.Join(err, op.awaitNodes(ctx)); err != nil {
		return err
	}
	config := op.loadConfig(o)
	config.Shards, config.ChurnBytesPerSecond = 1, 0
	return recordDrill(op, o, config, func(d *drill) error {
		if err := errors.Join(d.useDatabases(ctx, p), d.load.Dial(ctx)); err != nil {
			return err
		}
		if err := d.load.MakeExtras(ctx); err != nil {
			return err
		}
		s := newSiege(d, p, etcd)
		s.arm()
		d.trouble = s
		if err := d.run(ctx); err != nil {
			return err
		}
		if err := s.checkBlock(ctx); err != nil {
			return err
		}
		if err := s.plantLoss(ctx); err != nil {
			return err
		}
		if err := s.plantForeignWrites(ctx); err != nil {
			return err
		}
		return s.plantDrift(ctx)
	})
}

func (d *drill) useDatabases(ctx context.Context, p *pair.Pair) error {
	databases, err := p.Databases(ctx, d.unlisted)
	if err != nil {
		return err
	}
	if err := d.load.UseDatabases(ctx, databases); err != nil || !d.embedded {
		return err
	}
	return d.load.UseCoins(ctx)
}
