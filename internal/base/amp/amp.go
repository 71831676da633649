// Package amp is scratch.
package amp

import (
	"math/rand/v2"
	"os"
	"sync"
	"time"
)

// On says whether an amplifier is on.
func On(name string) bool { return os.Getenv("S2_"+name) != "" }

var jit = On("JIT")

// Jitter sleeps now and then.
func Jitter(p float64, most time.Duration) {
	if jit && rand.Float64() < p {
		time.Sleep(rand.N(most))
	}
}

var mu sync.Mutex
var slept = map[any]time.Duration{}

// Dawdle sleeps now and then, up to a budget for each key.
func Dawdle(key any, p float64) {
	if !jit || rand.Float64() >= p {
		return
	}
	d := rand.N(120 * time.Millisecond)
	if rand.N(5) == 0 {
		d = rand.N(700 * time.Millisecond)
	}
	mu.Lock()
	over := slept[key] > 2500*time.Millisecond
	slept[key] += d
	mu.Unlock()
	if !over {
		time.Sleep(d)
	}
}
