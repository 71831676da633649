package main

import (
	"crypto/rand"
	"errors"
	"os"
	"time"
)

// disk appends to a new file, syncs after each write, and removes the file.
func disk(dir string, bytes int, period time.Duration) (_ figures, err error) {
	file, err := os.CreateTemp(dir, "machine-")
	if err != nil {
		return figures{}, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	block := make([]byte, bytes)
	rand.Read(block)
	began := time.Now()
	steps, err := repeat(period, func() error {
		_, err := file.Write(block)
		return errors.Join(err, file.Sync())
	})
	return figuresOf(steps, bytes, time.Since(began)), err
}
