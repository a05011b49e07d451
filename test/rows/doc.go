// Package rows tests sample rows through the API of a cluster in virtual time, and their export with DuckDB.
package rows
