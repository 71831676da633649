package main

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

func TestCountersAreReadInSecondsAndBytes(t *testing.T) {
	root := t.TempDir()
	for path, text := range map[string]string{
		"proc/stat":                              "cpu  100 200 300 400 500 600 700 800 0 0\ncpu0 1 1 1 1",
		"proc/pressure/io":                       "some avg10=1.00 avg60=1.00 avg300=1.00 total=2500000\nfull avg10=0 avg60=0 avg300=0 total=1",
		"proc/7/stat":                            "7 (a (b) c) S 1 1 1 0 -1 0 0 0 0 0 100 200 300 400 20 0",
		"proc/7/task/7/children":                 "8 9 ",
		"proc/8/stat":                            "8 (child) S 7 1 1 0 -1 0 0 0 0 0 50 0 0 0 20 0",
		"sys/class/net/eth0/device":              "",
		"sys/class/net/eth0/statistics/tx_bytes": "11",
		"sys/class/net/eth0/statistics/rx_bytes": "12",
		"sys/class/net/lo/statistics/tx_bytes":   "1000",
		"sys/block/vda/device":                   "",
		"sys/block/vda/stat":                     "1 1 2 1 1 1 4 1 0 1500 1",
		"pids/server.pid":                        "7\n",
	} {
		path = filepath.Join(root, path)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	got := readCounters(root, filepath.Join(root, "pids"))
	want := counters{
		Time:      got.Time,
		CPU:       map[string]float64{"user": 1, "nice": 2, "system": 3, "idle": 4, "iowait": 5, "irq": 6, "softirq": 7, "steal": 8},
		Stalled:   map[string]float64{"cpu": 0, "io": 2.5, "memory": 0},
		Programs:  map[string]float64{"server": 10.5},
		SentBytes: 11, ReceivedBytes: 12, DiskReadBytes: 1024, DiskWrittenBytes: 2048, DiskBusySeconds: 1.5,
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}
