// Package routers reaches each mongos of a sharded cluster by itself. Each caches
// its users' rights for 30 seconds, so a fence holds only once all have been told.
package routers

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/address"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/silence"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// answerTimeout is how long a mongos may take to answer before it counts as unreachable.
	answerTimeout = 5 * time.Second
	// openingTimeout is how long the opening of the side waits for a mongos.
	openingTimeout = 500 * time.Millisecond
	// tellingTimeout is how long the leader's other duties wait for one that missed it.
	tellingTimeout = time.Second
	// cacheLifetime is how long a mongos keeps rights that have changed, unless it is told.
	cacheLifetime = 30 * time.Second
	// goneAfter is how long a mongos must have been silent to count as gone.
	// Each reports to the config servers every ten seconds.
	goneAfter = time.Minute
)

// Router is one mongos.
type Router struct {
	Address string
	Admin   *mongo.Database
	// name is what it last called itself, as the config servers list it.
	name *atomic.Pointer[string]
}

// Set is the routers of a URL. It is empty for a replica set.
type Set []Router

// Connect makes a client for each host of the settings. After an error the set must still be closed.
func Connect(settings *options.ClientOptions) (set Set, err error) {
	for _, address := range settings.Hosts {
		r, err := connect(settings, new(net.Dialer), address)
		if err != nil {
			return set, err
		}
		set = append(set, r)
	}
	return set, nil
}

func connect(settings *options.ClientOptions, dialer options.ContextDialer, address string) (Router, error) {
	direct := call.Direct(settings, address).SetMinPoolSize(2)
	silence.Watch(direct, dialer)
	client, err := mongo.Connect(direct)
	if err != nil {
		return Router{}, err
	}
	return Router{Address: address, Admin: client.Database("admin"), name: new(atomic.Pointer[string])}, nil
}

// Close ends the connections.
func (s Set) Close(ctx context.Context) {
	s.ask(ctx, func(ctx context.Context, i int) error { call.Disconnect(ctx, s[i].Admin.Client()); return nil })
}

// Awaited returns the routers that ctx does not leave out.
func (s Set) Awaited(ctx context.Context) Set {
	return slices.DeleteFunc(slices.Clone(s), func(r Router) bool { return side.LeavesOutRouter(ctx, r.Address) })
}

func (s Set) leftOut(ctx context.Context) Set {
	return slices.DeleteFunc(slices.Clone(s), func(r Router) bool { return !side.LeavesOutRouter(ctx, r.Address) })
}

func doWithout(router string) string {
	return "; a rollback can do without it, with `--without-router " + router + "`"
}

// ask calls every router, whatever becomes of the others, and lists those that fail.
func (s Set) ask(ctx context.Context, ask func(ctx context.Context, i int) error) []side.Problem {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	problems := make([]side.Problem, len(s))
	var asking sync.WaitGroup
	for i, r := range s {
		asking.Go(func() {
			if err := ask(ctx, i); err != nil {
				problems[i].Text = fmt.Sprintf("mongos %s cannot be told of the fence: %v", r.Address, err)
				problems[i].Fix = "start it, or make it reachable" + doWithout(r.Address)
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(problems, func(p side.Problem) bool { return p.Text == "" })
}

// Silent names the routers that do not answer.
func (s Set) Silent(ctx context.Context) []side.Part {
	parts := make([]side.Part, len(s))
	s.ask(ctx, func(ctx context.Context, i int) error {
		if err := s[i].Admin.Client().Ping(ctx, nil); mongo.IsTimeout(err) || mongo.IsNetworkError(err) {
			parts[i] = side.Part{Name: "mongos " + s[i].Address, Spare: true}
		}
		return nil
	})
	return slices.DeleteFunc(parts, func(p side.Part) bool { return p.Name == "" })
}

// Refresh makes every router forget the rights that it has cached, and read those of some
// users again, each given as DATABASE.NAME. From then on they need no config server.
//
// Forgetting is not enough. If a router then cannot read a user's rights, it lets
// each of that user's connections go on with the rights that it had.
func (s Set) Refresh(ctx context.Context, users ...string) error {
	awaited := s.Awaited(ctx)
	if others := s.leftOut(ctx); len(others) > 0 {
		go others.Reopen(ctx, users...) // They are told as soon as they answer.
	}
	return call.Refusal(awaited.ask(ctx, func(ctx context.Context, i int) error { return awaited[i].refresh(ctx, users) }))
}

func (r Router) refresh(ctx context.Context, users []string) error {
	if err := r.Admin.RunCommand(ctx, call.Doc("invalidateUserCache", 1)).Err(); err != nil {
		return err
	}
	// To say how a user may log in, the router reads all of its record.
	return call.InParallel(ctx, users, func(ctx context.Context, user string) error {
		return r.Admin.RunCommand(ctx, call.Doc("hello", 1, "saslSupportedMechs", user)).Err()
	})
}

// Reopen is Refresh after a grant. A router that misses it only refuses the
// application, so none may hold up the rest. It is told as soon as it answers again,
// while this process lives. Reopen returns the addresses of those that have not been told yet.
func (s Set) Reopen(ctx context.Context, users ...string) (untold []string) {
	told := make(chan string, len(s))
	for _, r := range s {
		untold = append(untold, r.Address)
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cacheLifetime)
			defer cancel()
			for {
				err := r.refresh(ctx, users)
				if err == nil {
					told <- r.Address
				}
				if err == nil || errors.Is(err, mongo.ErrClientDisconnected) || retry.Sleep(ctx, openingTimeout) != nil {
					return
				}
			}
		}()
	}
	waiting, cancel := context.WithTimeout(ctx, openingTimeout)
	defer cancel()
	for range s {
		select {
		case address := <-told:
			untold = slices.DeleteFunc(untold, func(other string) bool { return other == address })
		case <-waiting.Done():
			slog.Warn("a mongos does not answer, and may refuse the application until it has been told of the fence")
			return untold
		}
	}
	return nil
}

// Tell tries once more with the routers that Reopen has returned, and returns those that are left.
func (s Set) Tell(ctx context.Context, untold []string, users ...string) []string {
	ctx, cancel := context.WithTimeout(ctx, tellingTimeout)
	defer cancel()
	listening := s.Listening(ctx)
	told := make([]string, len(listening))
	listening.ask(ctx, func(ctx context.Context, i int) error {
		if r := listening[i]; slices.Contains(untold, r.Address) && r.refresh(ctx, users) == nil {
			told[i] = r.Address
		}
		return nil
	})
	return slices.DeleteFunc(slices.Clone(untold), func(address string) bool { return slices.Contains(told, address) })
}

// Shards names, in order, every shard that a router can have written to at a cluster time
// which some shard has already passed. It needs no config server.
func (s Set) Shards(ctx context.Context) ([]string, error) {
	known := make([][]string, len(s))
	err := call.Refusal(s.ask(ctx, func(ctx context.Context, i int) (err error) {
		// The shards' first answers bring the router their clocks, and word of any shard that they have met.
		if _, err = s[i].shards(ctx); err == nil {
			known[i], err = s[i].shards(ctx)
		}
		return err
	}))
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(known...)))), err
}

// ReachesShards is the test that a router hears from every shard.
func ReachesShards(settings *options.ClientOptions) silence.Test {
	return func(ctx context.Context, address string) error {
		return call.Visit(settings, address, func(admin *mongo.Database) error {
			_, err := call.Hedged(ctx, Router{Address: address, Admin: admin}.shards)
			return err
		})
	}
}

// shards relies on each shard to list the question itself.
func (r Router) shards(ctx context.Context) (names []string, err error) {
	found, err := r.Admin.Aggregate(ctx, []any{
		call.Doc("$currentOp", call.Doc("allUsers", true, "idleSessions", false, "truncateOps", true)), call.Doc("$group", call.Doc("_id", "$shard")),
	})
	shards, err := call.All[named](ctx, found, err)
	for _, shard := range shards {
		names = append(names, shard.Name)
	}
	return names, err
}

type named struct {
	Name string `bson:"_id"`
}

// Listening leaves out the routers whose ports refuse connections.
func (s Set) Listening(ctx context.Context) Set {
	listening := slices.Clone(s)
	s.ask(ctx, func(ctx context.Context, i int) error {
		conn, err := (&net.Dialer{Timeout: openingTimeout}).DialContext(ctx, "tcp", address.Address(s[i].Address).String())
		if errors.Is(err, syscall.ECONNREFUSED) {
			listening[i] = Router{}
		} else if err == nil {
			err = conn.Close()
		}
		return err
	})
	return slices.DeleteFunc(listening, func(r Router) bool { return r == Router{} })
}

// Alias is a router's address in the URL, with the name that it gives itself.
type Alias struct {
	Address string `bson:"address"`
	Name    string `bson:"name"`
}

// Aliases returns those that this process has learned, and the recorded ones of the other routers.
func (s Set) Aliases(recorded []Alias) (known []Alias) {
	for _, r := range s {
		if name := r.name.Load(); name != nil {
			known = append(known, Alias{r.Address, *name})
		} else if i := slices.IndexFunc(recorded, func(a Alias) bool { return a.Address == r.Address }); i >= 0 {
			known = append(known, recorded[i])
		}
	}
	return known
}

// Problems lists the running routers that the fence would not reach.
func (s Set) Problems(ctx context.Context, recorded ...Alias) ([]side.Problem, error) {
	c, err := s.census(ctx, recorded)
	return c.problems, err
}

// census is what a look at the routers has found.
type census struct {
	// running are those that the fence has to tell, and names what those that it waits for call themselves.
	running  Set
	names    []string
	unlisted []string
	problems []side.Problem
}

// census takes a router for gone once its
// port refuses connections and its reports have stopped. It will remember no rights if it starts again.
func (s Set) census(ctx context.Context, recorded []Alias) (census, error) {
	awaited, leftOut := s.Awaited(ctx), s.leftOut(ctx)
	if len(awaited) == 0 && len(s) > 0 {
		return census{problems: []side.Problem{{Text: "--without-router names every mongos", Fix: "bring one back"}}}, nil
	}
	running := awaited.Listening(ctx)
	var down []side.Problem
	for _, r := range awaited {
		if !slices.Contains(running, r) {
			down = append(down, side.Problem{Text: fmt.Sprintf("mongos %s cannot be told of the fence: it refuses connections", r.Address), Fix: "start it, or leave it down for a minute" + doWithout(r.Address)})
		}
	}
	names := make([]string, len(running))
	problems := running.ask(ctx, func(ctx context.Context, i int) error {
		ops, err := call.Operations(ctx, running[i].Admin, true, call.Doc("active", true))
		if len(ops) > 0 { // the question itself is one
			names[i] = ops[0].Host
			running[i].name.Store(&ops[0].Host)
		}
		return err
	})
	if len(problems) > 0 || len(running) == 0 {
		return census{running: running, problems: append(problems, down...)}, nil
	}
	known := slices.Clone(names)
	for _, alias := range leftOut.Aliases(recorded) {
		known = append(known, alias.Name)
	}
	recent := call.Doc("$gt", []any{"$ping", call.Doc("$subtract", []any{"$$NOW", goneAfter.Milliseconds()})})
	found, err := running[0].Admin.Client().Database("config").Collection("mongos").
		Find(ctx, call.Doc("_id", call.Doc("$nin", known)), options.Find().SetProjection(call.Doc("recent", recent)))
	others, err := call.All[struct {
		Name   string `bson:"_id"`
		Recent bool
	}](ctx, found, err)
	var unlisted []string
	for _, r := range others {
		if r.Recent && !side.LeavesOutRouter(ctx, r.Name) {
			unlisted = append(unlisted, r.Name)
			problems = append(problems, side.Problem{
				Text: fmt.Sprintf("mongos %s is not in the URL, so the fence would not reach it", r.Name),
				Fix:  "list every mongos in target.url, or after the start let the control nodes reach each under its own name; or stop this one and wait a minute" + doWithout(r.Name),
			})
		}
	}
	if len(down) > len(others) || len(down) > 0 && len(problems) > 0 { // A router reports under a name of its own choice.
		problems = down
	}
	return census{slices.Concat(running, leftOut), names, unlisted, problems}, err
}
