package sim

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control"
	"github.com/tidemark/tidemark/internal/role/control/kv/memkv"
	"github.com/tidemark/tidemark/internal/role/worker"
)

var (
	controlNames = []string{"control1", "control2", "control3"}
	gatewayNames = []string{"gateway1", "gateway2"}
)

// process is one life of a node.
//
// Goroutines cannot be frozen, so a pause holds everything that the process
// sends and receives instead, and then lets it all go however late it is.
type process struct {
	name string
	// life tells this process from earlier ones of the same name.
	life string
	ctx  context.Context
	kill context.CancelFunc
	node *control.Node

	woken  atomic.Pointer[chan struct{}] // nil unless paused
	cutOff atomic.Bool
}

func (w *world) names() []string {
	names := append([]string{}, controlNames...)
	for i := range w.workers {
		names = append(names, fmt.Sprint("worker", i+1))
	}
	return append(names, gatewayNames...)
}

func (w *world) newProcess(name string) *process {
	p := &process{name: name, life: name}
	if earlier := w.process(name); earlier != nil {
		p.life = earlier.life + "'"
	}
	p.ctx, p.kill = context.WithCancel(w.ctx)
	return p
}

// launch starts a node afresh.
func (w *world) launch(name string) {
	p := w.newProcess(name)
	open := func(ctx context.Context, config side.Config) (side.Side, error) {
		s, err := w.stores[side.Role(config.URL)].Opener(p.life)(ctx, config)
		if err == nil && s.As.Loader != nil {
			s.As.Claimer, s.As.Arranger = w.claimer, w.arranger
		}
		if err == nil && w.tableBytes > 0 {
			s.Store = sized{s.Store, w.tableBytes}
		}
		return s, err
	}
	var run func()
	switch {
	case strings.HasPrefix(name, "control"):
		p.node = control.NewNode(name, etcdClient{w, p}, memkv.NoSeal{}, open)
		run = func() { p.node.Run(p.ctx) }
	case strings.HasPrefix(name, "worker"):
		run = func() {
			_ = worker.Run(p.ctx, worker.Config{Name: name, Slots: 2, Control: w.newCaller(p), Open: open})
		}
	default:
		run = newGateway(w, p, open).run
	}
	w.mu.Lock()
	w.processes[name], w.processes["life of "+p.life] = p, p
	w.mu.Unlock()
	// No two nodes tick in step.
	delay := newDice(w.seed, p.life).between(latencyLeast, 10*latencyMost)
	w.running.Go(func() {
		if w.sleep(delay) {
			run()
		}
	})
}

func (w *world) process(name string) *process {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.processes[name]
}

func (w *world) processOf(life string) *process { return w.process("life of " + life) }

func (p *process) pause() (wake func()) {
	woken := make(chan struct{})
	p.woken.Store(&woken)
	return func() {
		p.woken.Store(nil)
		close(woken)
	}
}

// awake waits out any pause, and reports whether the process is still there.
func (p *process) awake() bool {
	if woken := p.woken.Load(); woken != nil {
		select {
		case <-*woken:
		case <-p.ctx.Done():
		}
	}
	return p.ctx.Err() == nil
}

func (p *process) silent() bool { return p.woken.Load() != nil || p.cutOff.Load() }
