// Package budget shares the machine's cores among the tests of every process, so that no switch is given up
// because the suite has starved it.
//
// A core is a few files, and a test holds some of them locked. The locks end with their process. Only the cores
// that a process may run on count, so runs that are pinned to different cores do not wait for one another.
package budget

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
)

const (
	sharesPerCore = 4
	pollInterval  = 20 * time.Millisecond
	// spare is the part of the cores that is to stay idle, since a rig under traffic keeps twice as many busy as one at rest.
	spare = 0.2
)

// Pool is some cores, as one process sees them.
type Pool struct {
	dir   string
	cores []int
	// idle measures how many of the cores are doing nothing.
	idle func(cores []int) (float64, error)
	// first lets one caller at a time into the line, so the processes take turns.
	first sync.Mutex
}

// Machine returns the cores that this process may use.
var Machine = sync.OnceValue(func() *Pool {
	cores := allowedCores()
	return &Pool{
		dir:   fmt.Sprint("/tmp/tidemark-cores-", os.Getuid()), // Not under $TMPDIR, which differs between runs.
		cores: cores[:min(len(cores), runtime.GOMAXPROCS(0))],
		idle:  idleCores,
	}
})

// Cores counts the pool's cores.
func (p *Pool) Cores() int { return len(p.cores) }

// Take waits for its turn and then for so many cores to be free and idle, or for all if there are fewer. Nobody passes a caller
// that waits, so light ones cannot starve a heavy one. A caller must not call Take again before release.
func (p *Pool) Take(ctx context.Context, cores float64) (release func(), err error) {
	p.first.Lock()
	defer p.first.Unlock()
	ticket, err := p.joinLine()
	if err != nil {
		return nil, err
	}
	defer ticket.leave()
	shares := min(int(math.Ceil(cores*sharesPerCore)), len(p.cores)*sharesPerCore)
	for {
		first, err := ticket.isFirst()
		if first {
			release, err = p.tryIdleShares(shares)
		}
		if release != nil || err != nil {
			return release, err
		}
		if err := retry.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

// tryIdleShares leaves free shares alone while the cores are busier than their holders said. If nobody holds
// any, the load is another program's, and may never end.
func (p *Pool) tryIdleShares(count int) (release func(), err error) {
	if release, err = p.tryShares(count); release == nil {
		return nil, err
	}
	idle, err := p.idle(p.cores)
	if err == nil && idle >= float64(count)/sharesPerCore+spare*float64(len(p.cores)) {
		return release, nil
	}
	var others func()
	if err == nil {
		others, err = p.tryShares(len(p.cores)*sharesPerCore - count)
	}
	if others == nil {
		release()
		return nil, err
	}
	others()
	return release, nil
}

// tryShares takes all or none, since a pool that has only some of the same cores has another line.
func (p *Pool) tryShares(count int) (release func(), err error) {
	var held []*os.File
	release = func() {
		for _, file := range held {
			_ = file.Close() // Nothing was written.
		}
	}
	for i := 0; i < len(p.cores)*sharesPerCore && len(held) < count && err == nil; i++ {
		var file *os.File
		name := fmt.Sprint(p.cores[i/sharesPerCore], ".", i%sharesPerCore)
		if file, err = tryLock(filepath.Join(p.dir, name), os.O_CREATE); file != nil {
			held = append(held, file)
		}
	}
	if len(held) < count {
		release()
		return nil, err
	}
	return release, nil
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
