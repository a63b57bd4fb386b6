/** Storage outside the cluster: a directory that all nodes share, or S3. */
package dev.trivet.io.external;
