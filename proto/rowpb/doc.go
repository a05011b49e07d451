// Package rowpb holds the sent and the stored messages of sample rows.
// The other Go files are generated from the .proto files by buf.
package rowpb
