package dev.trivet.cluster;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Makes {@link ClusterFixture#startCluster} set {@code trivet.retention} to 0. It is only for tests
 * of when the files of removed rows are deleted.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@interface WithoutRetention {}
