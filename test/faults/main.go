package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"time"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/test/faults/history"
	"github.com/tidemark/tidemark/test/faults/site"
)

type options struct {
	seed                     uint64
	duration, sleepTime      time.Duration
	clusters, switches, rate int
	churn, migrations        int
	throttle                 bool
	keys                     int64

	// These are for an upgrade.
	earlier                           string
	builtIn, afterCutover, secondWave bool

	// These are for PostgreSQL and MongoDB.
	shards, members         int
	etcd, standby, unlisted bool
	spareRoles, sole        bool
	embedded                bool
	only, firstRollbacks    string
	scenes                  []func(*siege, context.Context) error
}

var errBroken = errors.New("a promise was broken")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := dispatch(ctx, os.Args[1:])
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "faults:", err)
		os.Exit(1)
	}
}

func dispatch(ctx context.Context, args []string) error {
	if len(args) == 0 {
		return errors.New("give one of run, databases, upgrade, loss, layout, drive and check")
	}
	var o options
	flags := flag.NewFlagSet(args[0], flag.ExitOnError)
	flags.Uint64Var(&o.seed, "seed", 1, "the first cluster's seed")
	flags.DurationVar(&o.duration, "duration", 30*time.Minute, "start no migration later than this, once -migrations have run")
	flags.IntVar(&o.migrations, "migrations", 2, "the least number of migrations")
	flags.DurationVar(&o.sleepTime, "sleep", time.Minute, "the least length of a worker's or a gateway's long pause")
	flags.IntVar(&o.clusters, "clusters", 1, "how many clusters to run side by side")
	flags.IntVar(&o.switches, "switches", 10, "switches to try in each migration")
	flags.IntVar(&o.rate, "rate", 200, "calls a second")
	flags.IntVar(&o.churn, "churn", 2<<20, "bytes a second of wide rows, which make the logs turn over")
	flags.Int64Var(&o.keys, "keys", 20000, "counters, and registers; each takes 62 writes")
	flags.BoolVar(&o.throttle, "throttle", args[0] == "databases", "leave max_slowdown at its default")
	flags.IntVar(&o.shards, "shards", 2, "for databases: MongoDB's shards, or 0 for a replica set")
	flags.IntVar(&o.members, "members", 3, "for databases: the members of each of MongoDB's replica sets")
	flags.BoolVar(&o.etcd, "etcd", false, "for databases: give the control nodes an etcd cluster that is not their own")
	flags.BoolVar(&o.standby, "standby", false, "for databases: give PostgreSQL a hot standby")
	flags.BoolVar(&o.embedded, "embedded", false, "for databases: also move embedded rows between their parents")
	flags.BoolVar(&o.unlisted, "unlisted", true, "for databases: also call as a user who is not among app_users")
	flags.StringVar(&o.only, "only", "", "for databases: a pattern for the faults to make, such as \"pause (mongos|primary)\"")
	flags.StringVar(&o.firstRollbacks, "first-rollbacks", "", "for databases: a pattern for the whole names of faults that the first rollbacks meet, one each")
	flags.BoolVar(&o.spareRoles, "spare-roles", false, "for databases: in a switch, lose the config servers' primary only once the routers have read the change of roles")
	flags.BoolVar(&o.sole, "sole", false, "for databases: keep no twin on MongoDB, so that its write block is used and its own failover excuses no wait")
	flags.Func("scene", "for databases on a sharded MongoDB: late-commit, schema-change or config-in-opening, to force before the first switch; may be repeated", func(name string) error {
		if o.scenes = append(o.scenes, scenes[name]); scenes[name] == nil {
			return errors.New("there is no such scene")
		}
		return nil
	})
	flags.StringVar(&o.earlier, "earlier", "", "for upgrade: the earlier program")
	flags.BoolVar(&o.builtIn, "built-in", false, "for upgrade: use the built-in engines, and not the databases")
	flags.BoolVar(&o.afterCutover, "after-cutover", false, "for upgrade: upgrade after a cutover, and not in mid-copy")
	flags.BoolVar(&o.secondWave, "second-wave", false, "for upgrade: have the earlier program first finish the migration of another table")
	dir := flags.String("dir", "", "where records and the nodes' folders go (default: a new temporary folder)")
	binary := flags.String("binary", "", "the tidemark program (default: build it)")
	credentials := flags.String("credentials", "", "for layout: the folder that tidemark credentials made")
	if err := flags.Parse(args[1:]); err != nil {
		return err
	}
	switch args[0] {
	case "run", "databases", "upgrade", "loss":
		if os.Getpid() != 1 {
			return isolate(ctx, args, o, *binary, *dir)
		}
		return inside(ctx, args[0], o, *binary, *dir)
	case "layout":
		if flags.NArg() == 0 || *binary == "" || *dir == "" || *credentials == "" {
			return errors.New("layout needs -binary, -dir, -credentials and some hosts")
		}
		return json.NewEncoder(os.Stdout).Encode(site.LayOut(flags.Args(), *binary, *dir, *credentials))
	case "drive":
		s, err := readSite(flags.Arg(0))
		if err != nil {
			return err
		}
		return drive(ctx, newOperator(s, s.Nodes[0].Argv[0], *dir), o, func(*drill) (trouble, error) { return calm{}, nil })
	case "check":
		return check(flags.Args()...)
	}
	return fmt.Errorf("there is no command %q", args[0])
}

func readSite(path string) (*site.Site, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var c local.Cluster
	if err := json.Unmarshal(text, &c); err != nil || len(c.Nodes) != site.Nodes {
		return nil, errors.Join(fmt.Errorf("%s is not what layout prints", path), err)
	}
	return site.Open(&c)
}

func recordIn(dir string) string { return filepath.Join(dir, "record.jsonl") }

func check(paths ...string) (failure error) {
	for _, path := range paths {
		h, err := history.Read(path)
		if err != nil {
			return err
		}
		if !h.Report(os.Stdout) {
			failure = fmt.Errorf("%w: see %s", errBroken, path)
		}
	}
	return failure
}
