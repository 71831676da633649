// Command realdb measures migrations from PostgreSQL to MongoDB, and alternates
// Tidemark with a peer on the same servers.
//
// It uses the servers that it is given, or starts them from PATH with durability
// on. Each run has a fresh target, which is compared with the source afterwards
// by code that shares nothing with either tool. It needs Linux, for /proc.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

type settings struct {
	tidemarks, upFlags, fileLines         []string
	gateways                              []string
	nodes                                 map[string]string
	dsync, schema                         string
	postgresURL, mongoURL                 string
	cacheMiB                              int
	rounds, shards, members, tables       int
	largeTables                           int
	scale                                 float64
	swapEvery, largeHot                   int64
	writesPerSecond, readsPerSecond       int
	duration, limit, control, every       time.Duration
	memberDelay                           time.Duration
	embed, limits, json, running, standby bool
}

// gatewayFigures send requests to the gateways.
var gatewayFigures = []string{"hot-keys", "payments", "peak", "peak-large", "peak-mixed", "peak-large-mixed"}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command().ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func command() *cobra.Command {
	var s settings
	names := slices.Sorted(maps.Keys(figures))
	c := &cobra.Command{
		Use:   "realdb FIGURE...",
		Short: "Measure migrations from PostgreSQL to MongoDB. Figures: " + strings.Join(names, ", "),
		Args:  cobra.MatchAll(cobra.MinimumNArgs(1), cobra.OnlyValidArgs), ValidArgs: names,
		RunE: func(c *cobra.Command, args []string) error {
			if s.rounds < 1 || s.members < 1 || s.tables < 1 || s.largeTables < 1 || s.scale <= 0 || s.writesPerSecond < 1 || s.readsPerSecond < 1 || s.duration <= 0 {
				return errors.New("--rounds, --members, --tables, --large-tables, --scale, --writes, --reads and --duration must be positive")
			}
			if _, known := schemas[s.schema]; !known {
				return fmt.Errorf("there is no schema %q", s.schema)
			}
			if s.mongoURL != "" && !strings.Contains(s.mongoURL, "authSource=admin") {
				return errors.New("--mongodb must name an administrator, with authSource=admin")
			}
			if s.cacheMiB != 0 && (s.cacheMiB < 256 || s.postgresURL != "" || s.mongoURL != "") {
				return errors.New("--cache must be 256 or more, and is for servers that are started here")
			}
			if s.running && len(s.gateways) == 0 && slices.ContainsFunc(args, func(name string) bool { return slices.Contains(gatewayFigures, name) }) {
				return errors.New("with --running, these figures need --gateways: " + strings.Join(gatewayFigures, ", "))
			}
			c.SilenceUsage = true
			return measure(c.Context(), s, args)
		},
	}
	flags := c.Flags()
	flags.StringVar(&s.postgresURL, "postgres", "", "the `URL` of a PostgreSQL superuser (default: start a server here)")
	flags.StringVar(&s.mongoURL, "mongodb", "", "the `URL` of a MongoDB root user, with every mongos (default: start servers here)")
	flags.IntVar(&s.shards, "shards", 0, "shards of the MongoDB that is started here; 0 is a replica set")
	flags.IntVar(&s.members, "members", 1, "members of each replica set that is started here")
	flags.DurationVar(&s.memberDelay, "member-delay", 0, "how late their primaries hear what a secondary has stored, as over a network")
	flags.BoolVar(&s.standby, "standby", false, "give the PostgreSQL that is started here a hot standby")
	flags.IntVar(&s.cacheMiB, "cache", 0, "give PostgreSQL and each shard so many `MiB` of cache, at least 256, and keep their files out of the kernel's")
	flags.StringVar(&s.schema, "schema", "plain", "plain, indexed (three secondary indexes) or unique (one of those is unique)")
	flags.StringSliceVar(&s.tidemarks, "tidemark", []string{"./tidemark"}, "the tidemark programs, which take turns")
	flags.BoolVar(&s.running, "running", false, "use the cluster that TIDEMARK_CONTROL names, whose CPU is not counted (default: start one here for each run)")
	flags.StringSliceVar(&s.gateways, "gateways", nil, "the `URLs` of that cluster's gateways, which take TIDEMARK_TOKEN or TIDEMARK_CREDENTIALS")
	flags.StringToStringVar(&s.nodes, "nodes", nil, "`NAME=URL` of each of its nodes' --debug-listen, for --every")
	flags.StringArrayVar(&s.upFlags, "up-flag", nil, "a flag for tidemark up, which otherwise has its defaults")
	flags.StringArrayVar(&s.fileLines, "file-line", nil, "a line for the migration file, which otherwise has its defaults")
	flags.Int64Var(&s.swapEvery, "swap-every", 0, "in a backlog, have two rows trade the value of the unique column once in so many changes")
	flags.BoolVar(&s.embed, "embed", false, "in families, embed the children in their parents")
	flags.Int64Var(&s.largeHot, "large-hot", 0, "in families, how many of the ten hot parents have 2,000 children")
	flags.BoolVar(&s.limits, "limits", false, "also time plain clients, which show the servers' limits")
	flags.StringVar(&s.dsync, "dsync", "", "the dsync program (default: leave it out)")
	flags.IntVar(&s.rounds, "rounds", 3, "runs of each tool")
	flags.Float64Var(&s.scale, "scale", 1, "multiplies the numbers of rows and changes")
	flags.IntVar(&s.tables, "tables", figures["peak"].data.tables, "how many tables, for tables and the peaks")
	flags.IntVar(&s.largeTables, "large-tables", largeTables, "how many of them are large, for peak-large and peak-large-mixed")
	flags.IntVar(&s.writesPerSecond, "writes", 80_000, "writes a second, for lag, application and hot-keys")
	flags.IntVar(&s.readsPerSecond, "reads", 500, "single reads a second, with a fifth as many single updates, for the peaks")
	flags.DurationVar(&s.duration, "duration", 30*time.Second, "how long to write in each direction for lag, and in each stretch for application")
	flags.DurationVar(&s.control, "control", 0, "how long the load of a peak runs alone before start (default: --duration, up to 20s)")
	flags.DurationVar(&s.every, "every", 0, "in a peak, also print so often the load's rate and delays, the status, and the size of all that may grow")
	flags.DurationVar(&s.limit, "limit", 10*time.Minute, "the longest that one run may take, beside --duration and --control")
	flags.BoolVar(&s.json, "json", false, "print the runs as JSON, and the text on standard error")
	return c
}

func measure(ctx context.Context, s settings, names []string) (err error) {
	r, err := startRig(ctx, s)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.close(ctx)) }()
	text := os.Stdout
	if s.json {
		text = os.Stderr
	}
	var results []result
	defer func() {
		if s.json {
			err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(results))
		}
	}()
	for _, name := range names {
		err := r.play(ctx, figures[name], func(res result) {
			res.Figure = name + " " + res.Figure
			if results = append(results, res); res.Phases == nil {
				fmt.Fprintln(text, res)
			} else {
				fmt.Fprint(text, phaseTable(res))
			}
		})
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	fmt.Fprint(text, summary(results))
	return nil
}
