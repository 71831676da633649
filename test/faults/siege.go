package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/test/faults/pair"
)

const (
	// overdue is how long a fault lasts at most while payments stand still. It
	// outlasts the databases' own failover by more than an application may wait.
	overdue = 35 * time.Second
	// crashTime is how long PostgreSQL, which nobody fails over here, stays down.
	crashTime = time.Second
	// takeOverTime is enough for a silent worker's work to pass to another.
	takeOverTime = 3 * time.Second
)

// The kinds of fault that the databases add to a kill and a pause.
const (
	silence     = "silence"
	silenceAll  = "silence all"
	moveChunk   = "move chunk"
	wakeUnheard = "wake unheard"
)

// The roles of the processes that are not Tidemark's.
const (
	postgres  node.Role = "postgres"
	standby   node.Role = "standby"
	mongos    node.Role = "mongos"
	primary   node.Role = "primary"
	secondary node.Role = "secondary"
	config    node.Role = "config server"
	etcd      node.Role = "etcd"
)

// server is a process that is not Tidemark's.
type server interface {
	Start(context.Context) error
	Kill()
	PID() int
}

// siege is the trouble of a drill on PostgreSQL and MongoDB: one fault at a time,
// each of which lasts until the application has got by without its victim.
type siege struct {
	*drill
	pair    *pair.Pair
	etcd    []*pair.EtcdMember
	random  *rand.Rand
	outside deck[card]
	inside  deck[card]
	// first has the cards that the next rollbacks get, one each.
	first deck[card]
	// asked is the side that the latest switch under a fault was to make live.
	asked side.Role
	// switchTime is about how long the route shows a switch. It grows until a fault comes too late.
	switchTime time.Duration
}

func newSiege(d *drill, p *pair.Pair, members []*pair.EtcdMember) *siege {
	roles := []node.Role{node.Control, node.Worker, node.Gateway}
	cards := []card{{"kill", postgres}, {silence, postgres}, {silenceAll, postgres}}
	if d.members > 1 {
		roles = append(roles, primary, secondary)
	}
	if d.shards > 0 {
		roles = append(roles, mongos)
		cards = append(cards, card{silence, mongos}, card{silenceAll, mongos}, card{moveChunk, primary}, card{moveChunk, primary})
	}
	if d.shards > 0 && d.members > 1 {
		roles = append(roles, config)
	}
	if p.Standby != nil {
		roles = append(roles, standby)
	}
	if len(members) > 0 {
		roles = append(roles, etcd)
	}
	for _, role := range roles {
		cards = append(cards, card{"kill", role}, card{"pause", role})
	}
	inside, first := matching(d.only, cards), matching("^("+d.firstRollbacks+")$", cards)
	outside := matching(d.only, append(cards, card{wakeUnheard, node.Worker}))
	return &siege{
		drill: d, pair: p, etcd: members, random: rand.New(rand.NewPCG(d.seed, 3)),
		outside: deck[card]{all: outside}, inside: deck[card]{all: inside}, first: deck[card]{left: first}, switchTime: 200 * time.Millisecond,
	}
}

func matching(pattern string, cards []card) []card {
	only := regexp.MustCompile(pattern)
	return slices.DeleteFunc(slices.Clone(cards), func(c card) bool { return !only.MatchString(c.kind + " " + string(c.role)) })
}

func anyOf[T any](random *rand.Rand, all []T) T { return all[random.IntN(len(all))] }

// nodeOf mostly takes, of the role that it draws, the control node that leads or a worker that replays.
func (s *siege) nodeOf(ctx context.Context, nodes []*local.Node) *local.Node {
	victim := anyOf(s.random, nodes)
	if s.random.IntN(4) == 0 {
		return victim
	}
	for _, n := range s.latest.Load().Nodes {
		if at := slices.IndexFunc(nodes, func(other *local.Node) bool { return other.Name == n.Name }); victim.Role == node.Worker && n.Feeds > 0 && at >= 0 {
			return nodes[at]
		}
	}
	return s.Leader(ctx, victim)
}

// draw chooses the next fault and its victim.
func (s *siege) draw(ctx context.Context, cards *deck[card]) (f fault, err error) {
	c := cards.deal(s.random)
	f.Kind, f.Role = c.kind, string(c.role)
	switch nodes := s.Role(c.role); {
	case c.kind == moveChunk:
		f.Role, f.inject = "mongodb", func() (func() error, error) { return s.moveChunks(ctx), nil }
	case c.kind == silence || c.kind == silenceAll:
		s.silence(ctx, &f, c)
	case c.kind == wakeUnheard:
		victim := s.nodeOf(ctx, nodes)
		f.Node, f.inject = victim.Name, func() (func() error, error) {
			return func() error { return s.wakeUnheard(ctx, victim) }, victim.Pause()
		}
	case len(nodes) > 0:
		victim := s.nodeOf(ctx, nodes)
		f.Node, f.inject = victim.Name, func() (func() error, error) {
			if c.kind == "kill" {
				return victim.Start, victim.Kill()
			}
			return victim.Resume, victim.Pause()
		}
	default:
		var victim server
		victim, f.Node, err = s.serverOf(ctx, c.role)
		f.inject = func() (func() error, error) {
			if c.kind == "kill" {
				victim.Kill()
				return func() error { return victim.Start(ctx) }, nil
			}
			return func() error { return signalAll(victim.PID(), syscall.SIGCONT) }, signalAll(victim.PID(), syscall.SIGSTOP)
		}
	}
	return f, err
}

// signalAll signals a process, and then its children, which do all of PostgreSQL's work.
func signalAll(pid int, signal syscall.Signal) error {
	err := syscall.Kill(pid, signal)
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
	for child := range strings.FieldsSeq(string(children)) {
		if pid, _ := strconv.Atoi(child); pid > 0 {
			_ = syscall.Kill(pid, signal) // It may have ended.
		}
	}
	return err
}

func (s *siege) serverOf(ctx context.Context, role node.Role) (victim server, name string, err error) {
	set := anyOf(s.random, s.pair.Mongo.Sets)
	switch role {
	case postgres:
		return s.pair.Postgres, "", nil
	case standby:
		return s.pair.Standby, "", nil
	case etcd:
		member := anyOf(s.random, s.etcd)
		return member, member.Name, nil
	case mongos:
		router := anyOf(s.random, s.pair.Mongo.Routers)
		return router, router.Addr, nil
	case config:
		set = s.pair.Mongo.Config
	}
	member, err := set.Primary(ctx)
	if role == secondary {
		member = anyOf(s.random, slices.DeleteFunc(slices.Clone(set.Members), func(p *mongotest.Process) bool { return p == member }))
	}
	return member, set.Name, err
}

// silence takes the connections of one node, or of all of Tidemark's, to PostgreSQL or to the routers.
func (s *siege) silence(ctx context.Context, f *fault, c card) {
	addresses, victims := s.pair.PostgresAddresses(), s.Nodes
	if c.role == mongos {
		addresses = nil
		for _, router := range s.pair.Mongo.Routers {
			addresses = append(addresses, router.Addr)
		}
	}
	if f.Wide = c.kind == silenceAll; !f.Wide {
		victims = []*local.Node{s.nodeOf(ctx, s.Nodes)}
		f.Node = victims[0].Name
	}
	f.inject = func() (func() error, error) {
		var pids []int
		for _, n := range victims {
			pids = append(pids, n.PID)
		}
		heal, count, err := pair.Silence(pids, addresses)
		slog.Info("silenced", "connections", count)
		// Such connections never come back, so all must recover without them.
		return func() error { return errors.Join(s.awaitRecovery(ctx), heal()) }, err
	}
}

// wakeUnheard wakes a worker that has lost its work while no control node can tell
// it so. For a second its lanes and tasks have two owners, one of them far behind.
func (s *siege) wakeUnheard(ctx context.Context, worker *local.Node) error {
	err := retry.Sleep(ctx, takeOverTime)
	for _, n := range s.Role(node.Control) {
		err = errors.Join(err, n.Pause())
	}
	err = errors.Join(err, worker.Resume(), retry.Sleep(ctx, time.Second))
	for _, n := range s.Role(node.Control) {
		err = errors.Join(err, n.Resume())
	}
	return err
}

// moveChunks starts to move three chunks, one after another, and returns what waits for them.
func (s *siege) moveChunks(ctx context.Context) (wait func() error) {
	done, random := make(chan error, 1), rand.New(rand.NewPCG(s.random.Uint64(), 0))
	go func() {
		var err error
		for moves := 0; moves < 3 && err == nil; moves++ {
			err = await(ctx, "a chunk to move", func(ctx context.Context) error { return s.pair.MoveChunk(ctx, random) })
		}
		done <- err
	}()
	return func() error { return <-done }
}

// awaitRecovery waits until replay has passed the present, if the copy has ended, and both kinds of application write.
func (s *siege) awaitRecovery(ctx context.Context) error {
	since := s.recorder.Now()
	err := await(ctx, "payments", func(ctx context.Context) error {
		if !s.load.PaidSince(since) {
			return errors.New("some payer has made none")
		}
		if s.latest.Load().Phase != api.Replicating {
			return nil
		}
		if output, err := s.command(ctx, "verify").CombinedOutput(); err != nil {
			return fmt.Errorf("verify: %w: %s", err, output)
		}
		return nil
	})
	return errors.Join(err, s.awaitWrites(ctx))
}

func (s *siege) recover(ctx context.Context) error {
	err := errors.Join(s.checkRunning(), s.awaitNodes(ctx), await(ctx, "the servers", func(ctx context.Context) error {
		failures := []error{s.pair.Healthy(ctx)}
		for _, m := range s.etcd {
			failures = append(failures, m.Healthy())
		}
		return errors.Join(failures...)
	}))
	if err != nil {
		return err
	}
	return s.awaitWrites(ctx)
}

// hold returns some time after begun is closed, once payments and the gateways' writes go through.
func (s *siege) hold(ctx context.Context, f fault, begun <-chan struct{}, length time.Duration) {
	if f.Role == string(postgres) && f.Kind == "kill" {
		_ = retry.Sleep(ctx, crashTime)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, overdue)
	defer cancel()
	select {
	case <-begun:
	case <-ctx.Done():
	}
	_ = retry.Sleep(ctx, length)
	for since := s.recorder.Now(); !s.load.PaidSince(since) || !s.load.SavedSince(since); {
		if retry.Sleep(ctx, statusPause) != nil {
			return
		}
	}
}

func (s *siege) sufferAWhile(ctx context.Context) error {
	f, err := s.draw(ctx, &s.outside)
	if err != nil {
		return err
	}
	length, now := time.Second+time.Duration(s.random.Int64N(int64(2*time.Second))), make(chan struct{})
	if close(now); s.random.IntN(25) == 0 {
		length = longFault
	}
	defer s.watchOutages(ctx, f, "")()
	return s.suffer(ctx, f, s.phase(), func() { s.hold(ctx, f, now, length) }, s.recover)
}

func (s *siege) whileCopyingBlindly(ctx context.Context) error {
	s.asked = ""
	_, err := s.awaitStatus(ctx, "the copy", func(status api.Status) bool { return status.Copy.Fraction > 0.02 })
	for faults := 0; err == nil && faults < 14 && (faults == 0 || s.latest.Load().Phase != api.Replicating); faults++ {
		err = s.sufferAWhile(ctx)
	}
	return err
}

// betweenSwitches plays the scenes, once. It then makes in peace a switch that a fault has thwarted, so that both sides get their share.
func (s *siege) betweenSwitches(ctx context.Context, live side.Role) error {
	if err := s.checkBlock(ctx); err != nil {
		return err
	}
	for ; len(s.scenes) > 0; s.scenes = s.scenes[1:] {
		if err := s.scenes[0](s, ctx); err != nil {
			return err
		}
	}
	if live.Other() == s.asked {
		if err := s.switchOver(ctx, calm{}); err != nil {
			return err
		}
	}
	return s.sufferAWhile(ctx)
}

// duringSwitch strikes at a random moment from when the route first shows the switch, or in one of six before that.
func (s *siege) duringSwitch(ctx context.Context, to side.Role, begin, _ func(), done <-chan struct{}) error {
	s.asked = to
	cards := &s.inside
	if to == side.Source && len(s.first.left) > 0 {
		cards = &s.first
	}
	f, err := s.draw(ctx, cards)
	early, delay := s.random.IntN(6) == 0 || f.Kind == moveChunk, time.Duration(s.random.Float64()*float64(s.switchTime))
	// One transaction that is open at the freeze commits during the switch, and one after it.
	soon, cancel := context.WithTimeout(ctx, time.Duration(s.random.Int64N(int64(time.Second))))
	defer cancel()
	s.load.Straddle(to.Other(), soon.Done())
	s.load.Straddle(to.Other(), done)
	if begin(); err != nil {
		return err
	}
	until := func(holds func() bool) {
		for !holds() {
			select {
			case <-done:
				return
			case <-time.After(time.Millisecond):
			}
		}
	}
	until(func() bool { return early || s.load.Switching() })
	seen := time.Now()
	until(func() bool { return time.Since(seen) > delay || !early && !s.load.Switching() })
	moment := "under way"
	if !s.load.Switching() {
		moment = map[bool]string{true: "asked", false: "decided"}[early]
	}
	if !early && s.load.Switching() {
		s.switchTime += s.switchTime / 8
	} else if !early {
		s.switchTime = time.Since(seen)
	}
	phase := verbOf(to) + " " + moment
	if s.spareRoles && f.Role == string(config) {
		// A rollback changes the roles before its decision. A cutover does so last, as does a rollback that is given up.
		until(func() bool { return s.load.Live() == side.Source && to == side.Source })
		if phase = verbOf(to) + " decided"; s.load.Live() == side.Target {
			phase, to, err = verbOf(to)+" ended", "", s.awaitRecovery(ctx)
		}
	}
	if err != nil {
		return err
	}
	defer s.watchOutages(ctx, f, to)()
	return s.suffer(ctx, f, phase, func() { s.hold(ctx, f, done, time.Second) }, s.recover)
}

func (s *siege) afterAbort(ctx context.Context) error { s.arm(); return retry.Sleep(ctx, time.Second) }
