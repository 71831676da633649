package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// dropPeriod is how long a page can stay in the kernel's cache. A disk reads some tens of MB meanwhile.
const dropPeriod = 100 * time.Millisecond

// keepCold keeps dropping a directory's files from the kernel's cache, if the caches are to be small.
// It leaves those of the databases' logs, whose ends any machine has room for.
func (r *rig) keepCold(ctx context.Context, dir string) {
	if r.cacheMiB == 0 {
		return
	}
	ctx, stop := context.WithCancel(ctx)
	r.undo = append(r.undo, func(context.Context) error { stop(); return nil })
	go func() {
		for retry.Sleep(ctx, dropPeriod) == nil {
			_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, _ error) error { // Files come and go.
				if name := filepath.Base(path); name == "pg_wal" || name == "journal" {
					return fs.SkipDir
				}
				if entry != nil && entry.Type().IsRegular() {
					dropFromCache(path)
				}
				return nil
			})
		}
	}()
}

func (r *rig) keepShardsCold(ctx context.Context, cluster *mongotest.Cluster) {
	for _, set := range cluster.Sets {
		for _, member := range set.Members {
			r.keepCold(ctx, member.DataDir())
		}
	}
}

// bytesRead returns what some processes and their children have read from disk.
func bytesRead(pids []int) (sum int64) {
	for _, pid := range pids {
		counts, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
		_, rest, _ := strings.Cut(string(counts), "read_bytes:")
		var own int64
		_, _ = fmt.Sscan(rest, &own) // it stays 0 if the process has gone
		sum += own + bytesRead(childrenOf(pid))
	}
	return sum
}
