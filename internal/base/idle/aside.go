package idle

import (
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// SharedVariable is true for a node that shares its cores with the live side or the application.
const SharedVariable = "TIDEMARK_SHARED_MACHINE"

const (
	// A process that stands aside looks every asideTick at whether it still should. It comes back once asideFor has passed with no bulk work.
	asideTick, asideFor = 50 * time.Millisecond, time.Second
	// One that has waited for a core for starvedAfter keeps its place for placeFor, and so does one that serves the application.
	starvedAfter, placeFor = 250 * time.Millisecond, 10 * time.Second
)

// On a machine of its own a node would lose half of its cores for nobody's sake. See journal/standing-aside.md.
var process = aside{shared: os.Getenv(SharedVariable) == "true", move: new(seat).move}

// StandAside is for each piece of bulk work beside a busy live side. On a shared machine
// the whole process then leaves half of the cores alone, has a small weight on the others, and writes in pieces.
func StandAside() { process.work() }

// KeepPlace is for each request of the application. It ends and prevents standing aside.
func KeepPlace() { process.keepPlace() }

// StandsAside reports whether this process does so now.
func StandsAside() bool { return process.away.Load() }

// aside decides when a process stands aside. It is safe for concurrent use.
type aside struct {
	shared bool
	// move may be called again after a failure.
	move func(aside bool) error
	// keptUntil is in Unix nanoseconds.
	keptUntil atomic.Int64
	away      atomic.Bool

	mu sync.Mutex
	// worked is when bulk work last came. While watching is set, a look is due.
	worked   time.Time
	watching bool
}

func (a *aside) keepPlace() { a.keptUntil.Store(time.Now().Add(placeFor).UnixNano()) }

func (a *aside) wanted() bool {
	return time.Since(a.worked) < asideFor && time.Now().UnixNano() >= a.keptUntil.Load()
}

func (a *aside) work() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.worked = time.Now(); a.shared && !a.watching && a.wanted() {
		a.lookAfter(0)
	}
}

func (a *aside) lookAfter(wait time.Duration) {
	due := time.Now().Add(wait)
	a.watching = true
	time.AfterFunc(wait, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if time.Since(due) > starvedAfter {
			a.keepPlace()
		}
		wanted := a.wanted()
		a.away.Store(wanted)
		err := a.move(wanted)
		if err != nil {
			slog.Debug("could not change this process's priority yet", "error", err)
		}
		if a.watching = false; wanted || err != nil {
			a.lookAfter(asideTick)
		}
	})
}
