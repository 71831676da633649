// Package alone shows what PostgreSQL and MongoDB do by themselves, with plain drivers and nothing of Tidemark's.
// Each test stands for a limit in docs/limits.md, and fails once the database no longer has it.
package alone
