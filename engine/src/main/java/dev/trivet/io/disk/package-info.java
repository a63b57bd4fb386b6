/**
 * Data directories and their files. Each disk has a request queue, a meter, an optional throttle
 * and injectable faults.
 */
package dev.trivet.io.disk;
