package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

const (
	endFile  = "end"
	endMagic = "TMLEND"
)

// errLastWrite is the loss of an entry that nothing but the end file knows to have been durable.
var errLastWrite = fmt.Errorf("%w: an entry that was acknowledged is missing or changed", ErrCorrupt)

func encodeEnd(index uint64) []byte { return wrap(endMagic, le.AppendUint64(nil, index)) }

// readEnd returns an index up to which the log has been durable. A file that is missing or damaged only proves nothing.
func readEnd(dir string) (uint64, error) {
	content, err := os.ReadFile(filepath.Join(dir, endFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	if body, err := unwrap(endMagic, content, 8); err == nil {
		return le.Uint64(body), nil
	}
	return 0, nil
}

func openEnd(dir string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(dir, endFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syncPath(dir); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// noteEnd follows the sync of the entries, and has its own. If one served both, a torn write could pass for a damaged one.
func (s *Store) noteEnd() error {
	if s.end == nil {
		return nil
	}
	if _, err := s.end.WriteAt(encodeEnd(s.Last().Index), 0); err != nil {
		return err
	}
	return s.options.Sync(s.end)
}

// withWayOn says how to give up the last write, if that is all that is damaged.
func withWayOn(err error, dir string) error {
	if !errors.Is(err, errLastWrite) {
		return err
	}
	return fmt.Errorf("%w; put the file back, or to go on without the log's last entries, remove %s", err, filepath.Join(dir, endFile))
}
