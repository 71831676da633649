package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
	"github.com/tidemark/tidemark/test/faults/history"
	"github.com/tidemark/tidemark/test/faults/pair"
)

// upgradeDrill has an earlier program begin a migration under load, kills every
// node in mid-copy or after a cutover, and has this program take it to its end.
func upgradeDrill(ctx context.Context, o options, binary, dir string) (err error) {
	o.unlisted = false // Some releases fence only app_users.
	var p *pair.Pair
	var flags []string
	if !o.builtIn {
		if p, err = pair.Start(ctx, o.shards, o.members, o.sole); err != nil {
			return err
		}
		if o.earlierThan("v0.7.0") { // From then on a cutover needs them.
			if err := p.Postgres.Exec(ctx, pgtest.Admin, pgtest.ForbidEventTriggers); err != nil {
				return err
			}
		}
		flags = noEngines
	}
	// The drill has a process of its own. Earlier programs take the token only in clear.
	if err := os.Setenv(transport.ClearVariable, "1"); err != nil {
		return err
	}
	op, err := up(ctx, o.earlier, dir, flags...)
	if err != nil {
		return err
	}
	config := op.loadConfig(o)
	if config.Shards, config.ChurnBytesPerSecond = 1, 0; p != nil {
		op.sides = o.earlierSides(p)
	} else {
		config.Accounts = 0 // Some releases have no transactions across their own shards.
	}
	return recordDrill(op, o, config, func(d *drill) (err error) {
		if p == nil {
			err = d.load.FillRowStore(ctx)
		} else {
			err = d.useDatabases(ctx, p)
		}
		if err == nil && o.secondWave {
			err = d.finishFirstWave(ctx, p)
		}
		if err == nil {
			err = d.beginAndUpgrade(ctx, binary)
		}
		if err == nil && p == nil {
			err = d.load.UseEngines(ctx, d.Network, d.Source, d.Target)
		} else if err == nil {
			err = d.followChangelog(ctx, p)
		}
		if err != nil {
			return err
		}
		return d.goOnToTheEnd(ctx)
	})
}

func (o options) earlierThan(release string) bool { return filepath.Base(o.earlier) < release }

// earlierSides returns the sides of a file that the earlier program takes.
func (o options) earlierSides(p *pair.Pair) string {
	switch {
	case o.earlierThan("v0.5.0"): // Those releases know no risks of the setup, and the oldest not the field.
		sides, _, _ := strings.Cut(p.Sides(), "accept_lost:")
		return sides
	case o.secondWave && !o.earlierThan("v0.7.0"):
		return p.Sides("shared_database")
	}
	return p.Sides()
}

// followChangelog takes the steps that it has for a migration under way.
func (d *drill) followChangelog(ctx context.Context, p *pair.Pair) error {
	err := p.Postgres.Exec(ctx, pgtest.Admin, pgtest.AllowEventTriggers)
	if err == nil && !d.sole && d.earlierThan("v0.5.0") {
		err = d.insist(ctx, nil, "waive", "shared_cluster")
	}
	if err == nil && d.secondWave && d.earlierThan("v0.7.0") {
		err = d.insist(ctx, nil, "waive", "shared_database")
	}
	return err
}

func (d *drill) beginAndUpgrade(ctx context.Context, binary string) error {
	// Between two waves the route names the first one's side, which the load's payers would follow.
	startLoad := sync.OnceValue(func() func() { return d.startLoad(ctx) })
	stop := func() { startLoad()() }
	defer stop()
	if !d.secondWave {
		startLoad()
	}
	migration, err := d.start(ctx, d.pace(5*copySeconds))
	startLoad()
	if err := errors.Join(err, d.load.Join(ctx, migration)); err != nil {
		return err
	}
	before, err := d.awaitStatus(ctx, "the copy", func(s api.Status) bool { return s.Copy.Fraction > 0.1 })
	if err == nil && d.afterCutover {
		err = d.switchTo(ctx, side.Target)
	}
	if err := errors.Join(err, retry.Sleep(ctx, savedWithin)); err != nil {
		return err
	}
	if phase := d.latest.Load().Phase; !d.afterCutover && phase != api.Copying {
		return fmt.Errorf("the copy was meant to be slow, and the phase is %s", phase)
	}
	for _, n := range d.Nodes {
		err = errors.Join(err, n.Kill())
	}
	err = errors.Join(err, os.Unsetenv(transport.ClearVariable))
	upgraded, upErr := up(ctx, binary, d.dir)
	if stop(); errors.Join(err, upErr) != nil {
		return errors.Join(err, upErr)
	}
	d.operator, d.load.Token = upgraded, upgraded.Token
	after, err := d.awaitStatus(ctx, "a status", func(api.Status) bool { return true })
	d.recorder.Add(history.Event{Resume: &history.Resume{Time: d.recorder.Now(), Before: before.Copy.Rows, After: after.Copy.Rows}})
	return err
}

// switchTo lifts the cap on the copy, and switches until a side is live.
func (d *drill) switchTo(ctx context.Context, to side.Role) error {
	err := d.insist(ctx, nil, "throttle", "--max-rate", "0")
	for tries := 0; err == nil; tries++ {
		var status api.Status
		if status, err = d.awaitReady(ctx); err != nil || status.Live == to {
			return err
		} else if tries == 5 {
			break
		}
		d.load.SetCopying(false)
		err = errors.Join(calm{}.betweenSwitches(ctx, to.Other()), d.switchOver(ctx, calm{}))
	}
	return errors.Join(err, fmt.Errorf("the %s did not become live", to))
}

func (d *drill) goOnToTheEnd(ctx context.Context) error {
	migration, err := d.migration(ctx)
	if err := errors.Join(err, d.load.Dial(ctx), d.load.Join(ctx, migration)); err != nil {
		return err
	}
	defer d.startLoad(ctx)()
	if err := d.useFirstWave(ctx); err != nil {
		return err
	}
	for _, to := range []side.Role{side.Target, side.Source, side.Target} {
		if err := d.switchTo(ctx, to); err != nil {
			return err
		}
		if err := d.useFirstWave(ctx); err != nil {
			return err
		}
	}
	d.load.Hold()
	if err := errors.Join(d.insist(ctx, nil, "verify", "--full"), d.audit(ctx)); err != nil {
		return err
	}
	if err := d.finish(ctx); err != nil {
		return err
	}
	return errors.Join(await(ctx, "the target alone to serve", d.load.OnlyTargetServes), d.useFirstWave(ctx))
}
