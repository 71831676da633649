// Package hook is scratch: it lets a drill aim its faults.
package hook

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
)

var n atomic.Int64

func Dir() string { return filepath.Join(os.TempDir(), "hooks") }

func On(name string) bool { _, err := os.Stat(filepath.Join(Dir(), name)); return err == nil }

// At waits while the drill wants a fault at the point.
func At(ctx context.Context, point string) {
	if f, err := os.OpenFile(filepath.Join(Dir(), "seen"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600); err == nil {
		fmt.Fprintln(f, point)
		f.Close()
	}
	if !On("quota." + point) {
		return
	}
	name := fmt.Sprintf("wait.%s.%d.%d", point, os.Getpid(), n.Add(1))
	_ = os.WriteFile(filepath.Join(Dir(), name), nil, 0o600)
	defer os.Remove(filepath.Join(Dir(), name))
	for ctx.Err() == nil && On(name) && On("quota."+point) {
		time.Sleep(10 * time.Millisecond)
	}
}
