package lsm

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// ErrDamaged says that a file does not hold what was written to it.
var ErrDamaged = errors.New("a stored file is damaged")

// IsDamage tells a read that failed for what is on the disk from one that may work next time.
func IsDamage(err error) bool {
	return errors.Is(err, ErrDamaged) || pebble.IsCorruptionError(err) ||
		errors.Is(err, pebble.ErrDBNotPristine) || // The file that names the format is missing.
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.EIO)
}

// openUnchecked opens a database for reading, whatever files it lacks, and notes those that it should have.
func openUnchecked(dir string, options *pebble.Options, fs *files) (*pebble.DB, error) {
	options = options.Clone()
	options.FS, options.ReadOnly, options.DisableConsistencyCheck = fs, true, true
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	db, err := pebble.Open(dir, options)
	if IsDamage(err) || errors.Is(err, os.ErrNotExist) { // The list of files is missing.
		return nil, fs.damaged(dir, err)
	} else if err != nil {
		return nil, err
	}
	version := db.DebugCurrentVersion()
	for _, level := range version.Levels {
		for table := range level.All() {
			fs.remember(filepath.Join(dir, table.TableBacking.DiskFileNum.String()+".sst"), content{bytes: int64(table.TableBacking.Size)})
		}
	}
	for file := range version.BlobFiles.All() {
		fs.remember(filepath.Join(dir, file.Physical.FileNum.String()+".blob"), content{bytes: int64(file.Physical.Size)})
	}
	return db, nil
}

// list notes the files that a database should have, if there is one.
func (fs *files) list(dir string, options *pebble.Options) error {
	found, err := pebble.Peek(dir, fs)
	if errors.Is(err, os.ErrNotExist) || err == nil && !found.Exists {
		return nil
	}
	db, err := openUnchecked(dir, options, fs)
	if err != nil {
		return err
	}
	return db.Close()
}

// Wreck is a damaged database, open for reading.
type Wreck struct{ *pebble.DB }

// OpenWreck opens a database that has failed with ErrDamaged. It fails so too if the list of files cannot be read.
func OpenWreck(dir string, options *pebble.Options) (Wreck, error) {
	fs := newFiles()
	if err := fs.list(dir, options); err != nil {
		return Wreck{}, err
	}
	// Pebble panics on a blob file that was not there when it opened, and takes an empty one for damage.
	for name := range fs.known {
		if _, err := os.Stat(name); errors.Is(err, os.ErrNotExist) {
			if err := os.WriteFile(name, nil, 0o600); err != nil {
				return Wreck{}, err
			}
		}
	}
	db, err := openUnchecked(dir, options, fs)
	return Wreck{db}, err
}
