package knob

import (
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync"
	"time"
)

var out = sync.OnceValue(func() *os.File {
	f, _ := os.OpenFile(os.Getenv("KEEP")+"/trace", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	return f
})

// Span notes how long something took.
func Span(name string) func() {
	began := time.Now()
	return func() {
		if took := time.Since(began); took > 40*time.Millisecond && os.Getenv("KEEP") != "" {
			fmt.Fprintf(out(), "%s span %d %.2f %s\n", began.Format("15:04:05.000"), os.Getpid(), took.Seconds(), name)
		}
	}
}

var profiled sync.Once

// Count notes a command and its callers.
func Count(command string) {
	if !On("count") {
		return
	}
	profiled.Do(func() {
		f, _ := os.Create(fmt.Sprint(os.Getenv("KEEP"), "/cpu", os.Getpid()))
		_ = pprof.StartCPUProfile(f)
		time.AfterFunc(8*time.Second, pprof.StopCPUProfile)
	})
	pcs := make([]uintptr, 100)
	var names []string
	for frames := runtime.CallersFrames(pcs[:runtime.Callers(3, pcs)]); ; {
		frame, more := frames.Next()
		if strings.Contains(frame.Function, "tidemark/internal") && !strings.Contains(frame.Function, "/base/") {
			names = append(names, frame.Function[strings.LastIndexAny(frame.Function, "/)")+1:])
		}
		if !more {
			break
		}
	}
	if len(names) > 6 {
		names = append(names[:2], names[len(names)-4:]...)
	}
	fmt.Fprintf(out(), "%s count %s %s\n", time.Now().Format("15:04:05.000"), command, strings.Join(names, " "))
}
