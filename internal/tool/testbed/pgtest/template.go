package pgtest

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

var initdbFlags = []string{"--username", Admin, "--auth", "scram-sha-256", "--encoding", "UTF8", "--locale", "C", "--no-sync"}

// initialize makes the data directory as a copy of one that initdb has made, which is several times as fast.
func (s *Server) initialize(ctx context.Context) error {
	template, err := s.template(ctx)
	if err != nil {
		return err
	}
	if output, err := exec.CommandContext(ctx, "cp", "-Rp", template, s.dataDir()).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s: %w\n%s", template, err, output)
	}
	// Tidemark tells servers apart by their system identifier, with which the control file begins.
	control, err := os.OpenFile(filepath.Join(s.dataDir(), "global", "pg_control"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	identifier := uint64(time.Now().Unix())<<32 | uint64(rand.Uint32())
	if err := errors.Join(binary.Write(control, binary.NativeEndian, identifier), control.Close()); err != nil {
		return err
	}
	// This mends the file's checksum, and starts a log that has the new identifier.
	return s.run(ctx, "pg_resetwal", "--force", s.dataDir())
}

// template returns a data directory that all processes share. It appears whole or not at all.
func (s *Server) template(ctx context.Context) (string, error) {
	initdb := s.Command(ctx, "initdb").Path
	program, err := os.Stat(initdb)
	if err != nil {
		return "", err
	}
	key := sha256.Sum256(fmt.Append(nil, initdb, program.ModTime().Unix(), initdbFlags, Password, os.Geteuid()))
	template := filepath.Join(os.TempDir(), fmt.Sprintf("pgtest-template-%x", key[:8]))
	if _, err := os.Stat(template); !errors.Is(err, fs.ErrNotExist) {
		return template, err
	}
	passwordFile, made := filepath.Join(s.Dir, "password"), filepath.Join(s.Dir, "template")
	if err := os.WriteFile(passwordFile, []byte(Password), 0o644); err != nil {
		return "", err
	}
	if err := s.run(ctx, "initdb", append([]string{"--pgdata", made, "--pwfile", passwordFile}, initdbFlags...)...); err != nil {
		return "", err
	}
	if err := os.Rename(made, template); !errors.Is(err, fs.ErrExist) {
		return template, err
	}
	return template, os.RemoveAll(made) // Another server was first.
}
