// Machine times what a cluster's own links and disks can do, with no Tidemark
// in the way. It prints one line of JSON.
//
//	machine sink ADDRESS             takes messages, until it is stopped
//	machine send ADDRESS...          sends messages to all those sinks in turn, as a copy does
//	machine disk DIRECTORY           appends and syncs, as a shard's log does
//	machine sample DIRECTORY         prints a line each second of what the machine has done, for use beside a migration
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"time"
)

// figures describes the steps of one run. A step is a message and its answer, or a write and its sync.
type figures struct {
	MegabytesPerSecond float64 `json:"megabytes_per_second"`
	MedianSeconds      float64 `json:"median_seconds"`
	LongestSeconds     float64 `json:"longest_seconds"`
}

func figuresOf(steps []time.Duration, stepBytes int, period time.Duration) figures {
	slices.Sort(steps)
	return figures{
		MegabytesPerSecond: float64(len(steps)*stepBytes) / 1e6 / period.Seconds(),
		MedianSeconds:      steps[len(steps)/2].Seconds(),
		LongestSeconds:     steps[len(steps)-1].Seconds(),
	}
}

// repeat times a step at least once, and until the period is over.
func repeat(period time.Duration, step func() error) (steps []time.Duration, err error) {
	for end := time.Now().Add(period); err == nil && (steps == nil || time.Now().Before(end)); {
		began := time.Now()
		err = step()
		steps = append(steps, time.Since(began))
	}
	return steps, err
}

func main() {
	if err := run(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "machine:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) (err error) {
	period := flag.Duration("for", 10*time.Second, "how long to send, write or sample")
	bytes := flag.Int("bytes", 256<<10, "the size of a message or a write")
	inFlight := flag.Int("in-flight", 16, "how many messages await their answer at once")
	flag.Parse()
	var result figures
	switch verb := flag.Arg(0); {
	case flag.NArg() < 2 || *bytes < 1 || *inFlight < 1:
		return errors.New("usage: machine [flags] sink ADDRESS | send ADDRESS... | disk DIRECTORY | sample DIRECTORY, with sizes of 1 or more")
	case verb == "sink":
		return sink(ctx, flag.Arg(1))
	case verb == "sample":
		return sample(os.Stdout, flag.Arg(1), *period)
	case verb == "send":
		result, err = send(ctx, flag.Args()[1:], *bytes, *inFlight, *period)
	case verb == "disk":
		result, err = disk(flag.Arg(1), *bytes, *period)
	default:
		return fmt.Errorf("%q is not sink, send, disk or sample", verb)
	}
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}
