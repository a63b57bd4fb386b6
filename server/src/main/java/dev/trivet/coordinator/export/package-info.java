/** The life cycle of an export's destination. */
package dev.trivet.coordinator.export;
