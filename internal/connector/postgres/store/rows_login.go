package store

import "github.com/jackc/pgx/v5/pgxpool"

// The URL's parameters that name the login for work on rows. A table's own code can take all the rights of the login
// that reads or writes the table. So this one has the rights of the tables' owners, and none to the log or the fence.
const (
	rowsUserParameter     = "rows_user"
	rowsPasswordParameter = "rows_password"
)

// splitRowsLogin takes those parameters out of a configuration, and returns the configuration of the sessions that work on rows.
// If no such login is named, user is empty and those sessions are the migration's user's.
func splitRowsLogin(config *pgxpool.Config) (rows *pgxpool.Config, user string) {
	given := config.ConnConfig.RuntimeParams
	user, password := given[rowsUserParameter], given[rowsPasswordParameter]
	unpin(config, rowsUserParameter, rowsPasswordParameter)
	if rows = config.Copy(); user != "" {
		rows.ConnConfig.User, rows.ConnConfig.Password = user, password
		pin(rows, map[string]string{rowsLoginSetting: "on"})
		pin(config, map[string]string{"tidemark.rows_user": user}) // which the migration's row takes when it is made
	}
	return rows, user
}

const rowsLoginSetting = "tidemark.rows_login"

// IsRowsLogin reports whether a connection has logged in as the user for work on rows.
func IsRowsLogin(conn *pgxpool.Conn) bool {
	return conn.Conn().Config().RuntimeParams[rowsLoginSetting] != ""
}
