// Package budget shares the machine's cores among the tests of every process, and binds each test's processes
// to its own, so that no switch is given up because the suite has starved it.
//
// A core is a few files, and a test holds some of them locked. The locks end with their process. Only the cores
// that a process may run on count, so runs that are pinned to different cores do not wait for one another.
package budget

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
)

const (
	sharesPerCore = 4
	// sharedWidth is the least number of cores that anything runs on. With one, no two threads would ever race.
	sharedWidth  = 2
	pollInterval = 20 * time.Millisecond
)

// OverbookVariable names a factor above 1 that has the tests run under load: so many times more at once, and none bound.
const OverbookVariable = "TIDEMARK_TEST_OVERBOOK"

// Pool is some cores, as one process sees them.
type Pool struct {
	dir      string
	cores    Cores
	overbook float64
	// first lets one caller at a time into the line, so the processes take turns.
	first turnstile
}

// Machine returns the cores that this process may use.
var Machine = sync.OnceValue(func() *Pool {
	overbook, err := strconv.ParseFloat(cmp.Or(os.Getenv(OverbookVariable), "1"), 64)
	if err != nil {
		panic(fmt.Errorf("%s: %w", OverbookVariable, err))
	}
	return &Pool{
		dir:      fmt.Sprint("/tmp/tidemark-cores-", os.Getuid()), // Not under $TMPDIR, which differs between runs.
		cores:    allowed[:min(len(allowed), runtime.GOMAXPROCS(0))],
		overbook: overbook,
	}
})

// Cores counts the pool's cores.
func (p *Pool) Cores() int { return len(p.cores) }

// shape returns on how many cores a caller runs, and how many shares of each it holds.
func (p *Pool) shape(count float64) (width, shares int) {
	if count /= max(p.overbook, 1); count > 1 {
		return min(int(math.Ceil(count)), len(p.cores)), sharesPerCore
	}
	width = min(sharedWidth, len(p.cores))
	return width, int(math.Ceil(count * sharesPerCore / float64(width)))
}

// Held returns how much of the pool a caller takes up that asks for count cores.
func (p *Pool) Held(count float64) float64 {
	width, shares := p.shape(count)
	return float64(width*shares) / sharesPerCore
}

// Take waits for its turn and then for cores. A caller that asks for more than one gets whole cores of its own, or
// all if there are fewer. Any other shares a pair with its like.
//
// Of one process's callers the heaviest goes first, since it tends to run longest. Nobody passes the caller whose
// turn it is, so light ones cannot starve a heavy one. A caller must not call Take again before release.
func (p *Pool) Take(ctx context.Context, count float64) (cores Cores, release func(), err error) {
	p.first.enter(count, 1)
	defer p.first.leave()
	ticket, err := p.joinLine()
	if err != nil {
		return nil, nil, err
	}
	defer ticket.leave()
	for {
		first, err := ticket.isFirst()
		if first {
			cores, release, err = p.tryCores(p.shape(count))
		}
		if p.overbook > 1 {
			cores = nil
		}
		if release != nil || err != nil {
			return cores, release, err
		}
		if err := retry.Sleep(ctx, pollInterval); err != nil {
			return nil, nil, err
		}
	}
}

// tryCores takes all or none, since a pool that has only some of the same cores has another line.
// It prefers cores that are partly taken, which leaves whole ones for those that need them.
func (p *Pool) tryCores(width, shares int) (cores Cores, release func(), err error) {
	free := map[int][]*os.File{}
	defer func() {
		for _, files := range free {
			unlock(files)
		}
	}()
	for _, core := range p.cores {
		for share := range sharesPerCore {
			file, err := tryLock(filepath.Join(p.dir, fmt.Sprint(core, ".", share)), os.O_CREATE)
			if err != nil {
				return nil, nil, err
			} else if file != nil {
				free[core] = append(free[core], file)
			}
		}
		if len(free[core]) >= shares {
			cores = append(cores, core)
		}
	}
	if len(cores) < width {
		return nil, nil, nil
	}
	slices.SortStableFunc(cores, func(a, b int) int { return len(free[a]) - len(free[b]) })
	var held []*os.File
	for _, core := range cores[:width] {
		held, free[core] = append(held, free[core][:shares]...), free[core][shares:]
	}
	return cores[:width], func() { unlock(held) }, nil
}

func unlock(files []*os.File) {
	for _, file := range files {
		_ = file.Close() // Nothing was written.
	}
}

// tryLock returns no file if another has the lock.
func tryLock(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		return file, nil
	} else if errors.Is(err, syscall.EWOULDBLOCK) {
		err = nil
	}
	return nil, errors.Join(err, file.Close())
}

// ticket is a place in the line: a locked file whose name is the time at which it was taken.
type ticket struct {
	file       *os.File
	line, name string
}

func (p *Pool) joinLine() (t ticket, err error) {
	t.line = filepath.Join(p.dir, fmt.Sprintf("line-%d-%d-%d", p.cores[0], p.cores[len(p.cores)-1], len(p.cores)))
	t.name = fmt.Sprintf("%020d-%d", time.Now().UnixNano(), os.Getpid())
	if err := os.MkdirAll(t.line, 0o700); err != nil {
		return t, err
	}
	// A ticket that is in the line and not locked is taken for a dead process's.
	aside := filepath.Join(p.dir, t.name)
	if t.file, err = tryLock(aside, os.O_CREATE); err != nil {
		return t, err
	}
	return t, os.Rename(aside, filepath.Join(t.line, t.name))
}

func (t ticket) isFirst() (bool, error) {
	entries, err := os.ReadDir(t.line)
	for _, entry := range entries {
		if entry.Name() >= t.name {
			break
		}
		dead, err := tryLock(filepath.Join(t.line, entry.Name()), 0)
		if dead != nil {
			ticket{dead, t.line, entry.Name()}.leave()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
	}
	return err == nil, err
}

func (t ticket) leave() {
	_ = os.Remove(filepath.Join(t.line, t.name)) // Or the next in line removes it.
	_ = t.file.Close()
}
