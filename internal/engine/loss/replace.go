package loss

import (
	"errors"
	"os"

	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
)

// Replace has fill make a folder durably, and then puts it in the place of another.
func Replace(dir string, fill func(dir string) error) error {
	partial := dir + ".partial"
	if err := errors.Join(os.RemoveAll(partial), disk.MakeDir(partial)); err != nil {
		return err
	}
	if err := fill(partial); err != nil {
		return errors.Join(err, os.RemoveAll(partial))
	}
	if err := disk.Rename(partial, dir+".new"); err != nil {
		return err
	}
	return FinishReplace(dir)
}

// FinishReplace finishes a Replace that a crash cut short, if there is one.
func FinishReplace(dir string) error {
	if _, err := os.Stat(dir + ".new"); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if _, err := os.Stat(dir); err == nil {
		if err := os.RemoveAll(dir + ".damaged"); err != nil {
			return err
		}
		if err := disk.Rename(dir, dir+".damaged"); err != nil {
			return err
		}
	}
	return disk.Rename(dir+".new", dir)
}
